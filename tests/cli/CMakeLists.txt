fstore_add_test(cli fstore_cli)
