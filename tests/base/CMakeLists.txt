fstore_add_test(base fstore_base)
