// Rounded quantities, for people to read.
#pragma once

#include <string>

namespace fstore {

std::string format_bytes(double byte_count);
std::string format_microseconds(double value);

}  // namespace fstore
