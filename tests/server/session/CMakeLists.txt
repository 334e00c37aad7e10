fstore_add_test(session fstore_session fstore_support)
target_sources(session_test PRIVATE ../../engine/core/test_database.cc)
