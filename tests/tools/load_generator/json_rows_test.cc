#include "tools/load_generator/json_rows.h"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include <set>

namespace fstore::bench {
namespace {

TEST(JsonRowsTest, RowsAreDistinctDocumentsOfTheRequestedSize) {
  Random random(1, 0);
  std::set<std::string> ids;
  std::string row;
  for (history::TableNumber table = 0; table < 3; ++table) {
    for (size_t size = kMinJsonRowSize; size <= 2000; ++size) {
      generate_json_row(table, size, random, row);
      ASSERT_EQ(row.size(), size);
      const std::string_view document = std::string_view(row).substr(0, size - history::ValueStamp::kSize);
      ASSERT_TRUE(ids.emplace(boost::json::parse(document).at("id").as_string()).second) << row;
    }
  }
}

}  // namespace
}  // namespace fstore::bench
