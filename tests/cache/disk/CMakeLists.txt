fstore_add_test(disk_cache fstore_disk_cache fstore_support)
# file_device_test.cc counts and fails these calls.
target_link_options(disk_cache_test PRIVATE LINKER:--wrap=io_setup,--wrap=io_submit,--wrap=statx)
