fstore_add_library(object_store fstore_base fstore_http fstore_metrics absl::strings absl::time CURL::libcurl OpenSSL::Crypto pugixml::pugixml)
