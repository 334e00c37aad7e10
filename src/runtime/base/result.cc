#include "runtime/base/result.h"

#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace fstore {

std::string describe_errno(int error_number) { return std::generic_category().message(error_number); }

void abort_on_failed_check(std::string_view condition, std::string_view file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace fstore
