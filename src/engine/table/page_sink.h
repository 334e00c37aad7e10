#pragma once

#include <string_view>

#include "storage/format/page.h"

namespace fstore {

// Pages with similar lifetimes share packs, so that whole packs tend to become garbage together.
enum class PageLifetime : uint8_t { kShort, kLong };

// Receives the effects of changing one table.
class PageSink {
 public:
  virtual ~PageSink() = default;

  virtual PageReference write_page(std::string_view bytes, PageLifetime lifetime) = 0;
  // The table no longer references the page.
  virtual void release_page(const PageReference& reference) = 0;
};

}  // namespace fstore
