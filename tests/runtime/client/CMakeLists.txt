fstore_add_test(client fstore_client)
