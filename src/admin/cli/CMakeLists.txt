fstore_add_library(cli fstore_admin_history fstore_copy fstore_process fstore_purge fstore_repair
                   fstore_router_process fstore_status fstore_transfer
                   fstore_quorum_process absl::strings CLI11::CLI11)
