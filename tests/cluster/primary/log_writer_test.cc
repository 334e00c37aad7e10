#include "cluster/primary/log_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/format/object_keys.h"
#include "support/memory_object_store.h"
#include "support/scheduler.h"

namespace fstore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LogWriterTest : public testing::Test {
 protected:
  // Appends one record and waits long enough for it to get a segment of its own.
  void append_segment() {
    writer_.append_record({{OperationType::kPutRow, 1, "key", "value"}});
    scheduler_.run_for(20ms);
  }
  void inject_put_fault(uint64_t sequence, StoreFault fault) {
    store_.add_fault_rule({StoreOperation::kPut, get_log_key({1, sequence}), fault, ErrorCode::kUnavailable, 1});
  }

  Scheduler scheduler_;
  Executor::Scope scope_{scheduler_.create_executor()};
  MemoryBucket bucket_{scheduler_.create_executor()};
  MemoryObjectStore store_{bucket_};
  ErrorReporter errors_;
  std::vector<uint64_t> committed_sequences_;
  bool is_fenced_ = false;
  LogWriter writer_{store_,
                    errors_,
                    1,
                    {1, 0},
                    0,
                    {[this](const Segment& segment) { committed_sequences_.push_back(segment.header.slot.sequence); },
                     [this] { is_fenced_ = true; }}};
};

TEST_F(LogWriterTest, CommitsInOrderWhenSegmentsBecomeDurableOutOfOrder) {
  inject_put_fault(0, StoreFault::kHoldRequest);
  for (int index = 0; index < 3; ++index) append_segment();
  EXPECT_EQ(bucket_.get_keys().size(), 2);
  EXPECT_THAT(committed_sequences_, IsEmpty());

  store_.release_held_requests();
  scheduler_.run_for(10ms);
  EXPECT_THAT(committed_sequences_, ElementsAre(0, 1, 2));
}

TEST_F(LogWriterTest, SegmentWithLostReplyCommitsOnce) {
  inject_put_fault(0, StoreFault::kFailResponse);
  store_.add_fault_rule({StoreOperation::kGet, "log/", StoreFault::kCorruptResponse, ErrorCode::kUnavailable, 1});
  append_segment();
  scheduler_.run_for(1s);
  EXPECT_THAT(committed_sequences_, ElementsAre(0));
  EXPECT_EQ(bucket_.get_keys().size(), 1);
  EXPECT_FALSE(is_fenced_);
}

TEST_F(LogWriterTest, CommitsNothingAtOrAfterSeal) {
  ASSERT_TRUE(bucket_.put_object({get_log_key({1, 1}), share_bytes(encode_object(Seal()))}));
  for (int index = 0; index < 3; ++index) append_segment();
  EXPECT_TRUE(is_fenced_);
  EXPECT_THAT(committed_sequences_, ElementsAre(0));
  EXPECT_EQ(writer_.get_committed_position(), 1);
}

TEST_F(LogWriterTest, LimitsPutRateOnSlowStore) {
  store_.set_latency(50ms);
  for (int index = 0; index < 1000; ++index) {
    writer_.append_record({{OperationType::kPutRow, 1, "key", "value"}});
    scheduler_.run_for(1ms);
  }
  EXPECT_LE(store_.get_traffic().put_count, 81);
  scheduler_.run_for(100ms);
  EXPECT_EQ(writer_.get_committed_position(), 1000);
}

TEST_F(LogWriterTest, BacklogIsSentInManySegmentsAtOnceAndEachRecordKnowsItsSequence) {
  store_.add_fault_rule({.fault = StoreFault::kHoldRequest});
  for (int index = 0; index < 32; ++index) append_segment();
  const std::string value(kKiB, 'v');
  std::map<uint64_t, size_t> record_counts;  // By sequence.
  for (int index = 0; index < 3000; ++index) {
    writer_.append_record({{OperationType::kPutRow, 1, "key", value}});
    ++record_counts[writer_.request_segment()];
  }
  store_.release_held_requests();
  scheduler_.run_for(5ms);
  EXPECT_GE(store_.get_held_request_count(), 16);

  store_.clear_fault_rules();
  store_.release_held_requests();
  scheduler_.run_for(20ms);
  EXPECT_EQ(writer_.get_committed_position(), 32 + 3000);
  for (const auto& [sequence, record_count] : record_counts) {
    const SharedBytes bytes = bucket_.get_object({get_log_key({1, sequence})}).value().body;
    EXPECT_LT(bytes->size(), 256 * kKiB);
    EXPECT_EQ(decode_segment(bytes).value().records.size(), record_count);
  }
}

TEST_F(LogWriterTest, BoundsSegmentsInFlightWhileStoreIsStalled) {
  store_.add_fault_rule({.fault = StoreFault::kHoldRequest});
  for (int index = 0; index < 100; ++index) append_segment();
  EXPECT_EQ(store_.get_held_request_count(), 32);
}

}  // namespace
}  // namespace fstore
