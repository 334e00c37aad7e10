fstore_add_library(base absl::any_invocable absl::function_ref Boost::headers fmt::fmt spdlog::spdlog
  tl::expected Threads::Threads)
