#include "admin/cli/units.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/base/bytes.h"
#include "tools/commands/local_cluster.h"

namespace fstore {
namespace {

using testing::HasSubstr;

TEST(ParseSize, AcceptsBinaryAndDecimalUnitsInAnyCase) {
  EXPECT_EQ(parse_size("0").value(), 0);
  EXPECT_EQ(parse_size("4096").value(), 4096);
  EXPECT_EQ(parse_size("512MiB").value(), 512 * kMiB);
  EXPECT_EQ(parse_size("512 mib").value(), 512 * kMiB);
  EXPECT_EQ(parse_size("1.5G").value(), 1536 * kMiB);
  EXPECT_EQ(parse_size("2GB").value(), 2'000'000'000);
  EXPECT_EQ(parse_size("4TiB").value(), 4096 * kGiB);
}

TEST(ParseSize, RejectsInvalidTextAndQuotesIt) {
  for (const std::string text : {"", "MiB", "-1", "12 parsecs", "1e3", "1,5GiB", "nan", "inf", "99999999999TiB"}) {
    const auto size = parse_size(text);
    ASSERT_TRUE(has_error_code(size, ErrorCode::kInvalidArgument)) << text;
    EXPECT_THAT(size.error().message, HasSubstr("'" + text + "'"));
  }
}

TEST(ParseDuration, AcceptsEachUnit) {
  EXPECT_EQ(parse_duration("0").value(), 0s);
  EXPECT_EQ(parse_duration("7ns").value(), 7ns);
  EXPECT_EQ(parse_duration("20us").value(), 20us);
  EXPECT_EQ(parse_duration("250ms").value(), 250ms);
  EXPECT_EQ(parse_duration("1.5s").value(), 1500ms);
  EXPECT_EQ(parse_duration("5m").value(), 5min);
  EXPECT_EQ(parse_duration("5min").value(), 5min);
  EXPECT_EQ(parse_duration("2H").value(), 2h);
  EXPECT_EQ(parse_duration("1d").value(), 24h);
}

TEST(ParseDuration, RejectsMissingUnitNegativeAndOverflowingValues) {
  for (const char* text : {"", "250", "-1s", "1m30s", "s", "1000000d"}) {
    EXPECT_TRUE(has_error_code(parse_duration(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST(FormatUnits, UsesTheLargestExactUnit) {
  EXPECT_EQ(format_size(0), "0");
  EXPECT_EQ(format_size(1000), "1000B");
  EXPECT_EQ(format_size(1536 * kMiB), "1536MiB");
  EXPECT_EQ(format_duration(1500ms), "1500ms");
  EXPECT_EQ(format_duration(120s), "2m");
}

TEST(DefaultMemoryCache, DividesHalfOfTheMemoryUpTo4GiB) {
  EXPECT_EQ(compute_default_memory_cache(24 * kGiB, 12), kGiB);
  EXPECT_EQ(compute_default_memory_cache(128 * kGiB, 9), 4 * kGiB);
  EXPECT_EQ(compute_default_memory_cache(kGiB, 257), 16 * kMiB);
}

}  // namespace
}  // namespace fstore
