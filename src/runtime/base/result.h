// Error values. Operational failures are returned as Result<T>; defects abort through FSTORE_CHECK.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace fstore {

enum class ErrorCode : uint8_t {
  kInvalidArgument,
  kNotFound,
  kPreconditionFailed,  // A conditional operation found another value.
  kUnavailable,         // Transient. The operation may or may not have taken effect.
  kPermissionDenied,
  kStoreFull,    // The object store is out of space, or a quota is exhausted.
  kCorrupt,      // A checksum or structure check failed.
  kUnsupported,  // Valid data that this version cannot use, such as a newer format.
  kOverloaded,   // A resource refused a sheddable request, which had no effect.
};

struct Error {
  ErrorCode code;
  std::string message;
};

template <typename T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

template <typename T>
[[nodiscard]] bool has_error_code(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

// Returns the description of an errno value.
std::string describe_errno(int error_number);

[[noreturn]] void abort_on_failed_check(std::string_view condition, std::string_view file, int line);

}  // namespace fstore

// An invariant check that stays enabled in release builds.
#define FSTORE_CHECK(condition)                      \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::fstore::abort_on_failed_check(#condition, __FILE__, __LINE__))

// Return the error of a Result from the enclosing function or coroutine.
#define FSTORE_RETURN_IF_ERROR(result) \
  if (const auto& checked_result = (result); !checked_result) return tl::unexpected(checked_result.error())
#define FSTORE_CO_RETURN_IF_ERROR(result) \
  if (const auto& checked_result = (result); !checked_result) co_return tl::unexpected(checked_result.error())
