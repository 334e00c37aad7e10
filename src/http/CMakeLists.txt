fstore_add_library(http fstore_base CURL::libcurl)
