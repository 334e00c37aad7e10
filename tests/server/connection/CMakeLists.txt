fstore_add_test(connection fstore_connection fstore_support)
target_sources(connection_test PRIVATE ../session/session_fixture.cc ../../engine/core/test_database.cc)
