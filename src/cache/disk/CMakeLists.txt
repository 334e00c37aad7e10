find_library(AIO_LIBRARY aio REQUIRED)
fstore_add_library(disk_cache fstore_fetch fstore_metadata ${AIO_LIBRARY})
