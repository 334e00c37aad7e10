fstore_add_library(http fstore_base fstore_net CURL::libcurl)
