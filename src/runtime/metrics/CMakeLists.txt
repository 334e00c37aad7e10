pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
fstore_add_library(metrics fstore_base absl::strings Boost::json PkgConfig::prometheus)
