fstore_add_test(node fstore_cluster)
