fstore_add_library(net fstore_base OpenSSL::SSL)
