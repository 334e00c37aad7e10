fstore_add_test(status fstore_status)
