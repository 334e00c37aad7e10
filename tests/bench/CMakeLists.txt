fstore_add_test(bench fstore_bench)
