#include "engine/core/key_sampler.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace fstore {
namespace {

constexpr size_t kSlotCount = 1024;

class KeySamplerTest : public testing::Test {
 protected:
  KeySamplerTest() { sampler_.allocate_slots(kSlotCount); }

  void read_key(const std::string& key, Duration interval = 1ms) { sampler_.add_sample(1, key, 1, now_ += interval); }
  [[nodiscard]] size_t count_keys(std::string_view prefix) const {
    return std::ranges::count_if(sampler_.copy_keys(0, kSlotCount),
                                 [&](const SampledKey& sample) { return sample.key.starts_with(prefix); });
  }

  KeySampler sampler_;
  TimePoint now_{1h};
};

TEST_F(KeySamplerTest, SampleRateDoesNotDependOnTheReadRate) {
  const auto count_samples_of_one_second = [&](Duration interval) {
    const uint64_t first_count = sampler_.get_sample_count();
    for (const TimePoint end_time = now_ + 1s; now_ < end_time;) read_key("key", interval);
    return sampler_.get_sample_count() - first_count;
  };
  count_samples_of_one_second(1us);  // Uses up the burst.
  EXPECT_EQ(count_samples_of_one_second(1us), count_samples_of_one_second(50us));
}

TEST_F(KeySamplerTest, FrequentKeysOutlastKeysThatAreReadOnce) {
  for (size_t index = 0; index < 100 * kSlotCount; ++index) {
    read_key(index % 2 == 0 ? "hot" + std::to_string(index % 200) : "cold" + std::to_string(index));
  }
  EXPECT_GE(count_keys("hot"), 85);
}

TEST_F(KeySamplerTest, FormerHotSetExpires) {
  for (size_t index = 0; index < 10 * kSlotCount; ++index) read_key("old" + std::to_string(index % 500));
  for (size_t index = 0; index < 30 * kSlotCount; ++index) read_key("new");
  EXPECT_EQ(count_keys("old"), 0);
  EXPECT_EQ(count_keys("new"), 1);
}

TEST_F(KeySamplerTest, LongKeysTakeBoundedMemory) {
  for (size_t index = 0; index < 10 * kSlotCount; ++index) read_key(std::to_string(index) + std::string(4000, 'k'));
  size_t key_bytes = 0;
  for (const SampledKey& sample : sampler_.copy_keys(0, kSlotCount)) key_bytes += sample.key.size();
  EXPECT_THAT(key_bytes, testing::AllOf(testing::Gt(32 * kSlotCount), testing::Le(64 * kSlotCount)));
}

}  // namespace
}  // namespace fstore
