#include "runtime/base/time_slicer.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "runtime/base/file_descriptor.h"

namespace fstore {
namespace {

void compute_for(Duration duration) {
  for (const TimePoint end_time = BootClock::now() + duration; BootClock::now() < end_time;) {
  }
}

TEST(TimeSlicer, YieldsRepeatedlyAndOnlyWhileStarted) {
  std::jthread([] {
    TimeSlicer slicer;
    slicer.start();
    const TimePoint deadline = BootClock::now() + 30s;
    while (slicer.get_yield_count() < 3 && BootClock::now() < deadline) compute_for(1ms);
    slicer.stop();
    const size_t yield_count = slicer.get_yield_count();
    EXPECT_GE(yield_count, 3);
    compute_for(10 * TimeSlicer::kSliceDuration);
    EXPECT_EQ(slicer.get_yield_count(), yield_count);
  }).join();
}

TEST(TimeSlicer, DoesNotInterruptBlockingRead) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor input(descriptors[0]);
  const FileDescriptor output(descriptors[1]);
  const std::jthread reader([&] {
    TimeSlicer slicer;
    slicer.start();
    char byte = 0;
    EXPECT_EQ(read(input.get(), &byte, 1), 1);
  });
  std::this_thread::sleep_for(10ms);
  EXPECT_EQ(write(output.get(), "x", 1), 1);
}

}  // namespace
}  // namespace fstore
