fstore_add_test(http fstore_http)
