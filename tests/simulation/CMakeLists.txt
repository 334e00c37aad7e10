# The cluster harness, which the scenario tests of nodes also use.
add_library(fstore_cluster STATIC channel_server.cc client_connection.cc cluster.cc network.cc simulated_node.cc
            simulated_log_node.cc simulated_router.cc)
target_link_libraries(fstore_cluster PUBLIC fstore_client fstore_node fstore_quorum_member fstore_router_session fstore_support)

add_library(fstore_simulation STATIC checkpoint_auditor.cc database_model.cc fault_injector.cc history.cc
            history_checker.cc hot_row_client.cc request_generator.cc simulation.cc store_auditor.cc store_faults.cc
            router_fleet.cc slow_member_check.cc string_model.cc transfer_client.cc workload.cc
            backup_client.cc clock_faults.cc feed_consumer.cc history_auditor.cc restore_check.cc run_observer.cc
            damage/checkpoint_faults.cc damage/damage_context.cc damage/damage_simulation.cc damage/log_faults.cc
            damage/ignored_conditions.cc damage/log_node_faults.cc
            damage/rollback_fault.cc damage/root_faults.cc damage/write_ledger.cc
            log_nodes/log_node_check.cc log_nodes/log_node_faults.cc log_nodes/member_auditor.cc)
target_link_libraries(fstore_simulation PUBLIC fstore_cluster fstore_copy fstore_history fstore_purge fstore_repair)

add_executable(fstore_simulator main.cc)
target_link_libraries(fstore_simulator PRIVATE fstore_simulation CLI11::CLI11)
if(NOT FSTORE_SANITIZERS)
  target_link_libraries(fstore_simulator PRIVATE PkgConfig::jemalloc)
endif()

add_executable(simulation_test cluster_test.cc simulation_test.cc store_auditor_test.cc)
target_link_libraries(simulation_test PRIVATE fstore_simulation GTest::gmock GTest::gtest_main)
target_compile_definitions(simulation_test PRIVATE FSTORE_IS_SANITIZED=$<BOOL:$<1:${FSTORE_SANITIZERS}>>)
gtest_discover_tests(simulation_test TEST_PREFIX simulation. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                     PROPERTIES COST 200)
