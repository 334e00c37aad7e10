fstore_add_test(format fstore_format)
