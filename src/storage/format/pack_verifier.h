#pragma once

#include <string_view>

#include "runtime/base/result.h"
#include "storage/format/types.h"

namespace fstore {

// Guesses PackUsage::total_bytes of the pack `bytes`. Its directory fails to decode if the guess is wrong.
uint32_t find_directory_offset(std::string_view bytes);

// Verifies the checksums of the directory and of every page. Fails with kCorrupt.
Status verify_pack(PackId pack, std::string_view bytes);

}  // namespace fstore
