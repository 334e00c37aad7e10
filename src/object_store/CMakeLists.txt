fstore_add_library(object_store fstore_base absl::strings CURL::libcurl OpenSSL::Crypto pugixml::pugixml)
