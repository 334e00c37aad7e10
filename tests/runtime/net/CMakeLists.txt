fstore_add_test(net fstore_net fstore_support)
