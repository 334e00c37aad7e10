fstore_add_library(object_store fstore_base fstore_http OpenSSL::Crypto pugixml::pugixml)
