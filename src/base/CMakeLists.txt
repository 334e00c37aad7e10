fstore_add_library(base absl::any_invocable Boost::headers fmt::fmt spdlog::spdlog tl::expected Threads::Threads)
