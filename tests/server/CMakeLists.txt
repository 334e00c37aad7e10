fstore_add_test(server fstore_client fstore_server fstore_support)
target_sources(server_test PRIVATE ../engine/test_database.cc)
