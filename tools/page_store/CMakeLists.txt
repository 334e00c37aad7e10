fstore_add_library(page_store fstore_base fstore_http fstore_object_store Boost::json PkgConfig::xxhash pugixml::pugixml)
