#include "cluster/primary/log_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/store_log/store_appender.h"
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
  RootTracker& store_first_root() {
    const Root root{.database_id = 1, .term = 1};
    FSTORE_CHECK(bucket_.put_object({std::string(kRootKey), share_bytes(encode_object(root))}));
    roots_.observe_root(root);
    return roots_;
  }

  Scheduler scheduler_;
  Executor::Scope scope_{scheduler_.create_executor()};
  MemoryBucket bucket_{scheduler_.create_executor()};
  MemoryObjectStore store_{bucket_};
  ErrorReporter errors_;
  std::vector<uint64_t> committed_sequences_;
  bool is_fenced_ = false;
  RootTracker roots_{store_, errors_};
  StoreAppender appender_{store_, store_first_root(), errors_, {1, 0}, [](Duration /*duration*/) {}};
  LogWriter writer_{appender_,
                    0,
                    {[this](const Segment& segment) { committed_sequences_.push_back(segment.header.slot.sequence); },
                     [this] { is_fenced_ = true; }}};
};

TEST_F(LogWriterTest, CommitsInOrderWhenSegmentsBecomeDurableOutOfOrder) {
  inject_put_fault(0, StoreFault::kHoldRequest);
  for (int index = 0; index < 3; ++index) append_segment();
  EXPECT_EQ(bucket_.get_keys("log/").size(), 2);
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
  EXPECT_EQ(bucket_.get_keys("log/").size(), 1);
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
    ++record_counts[writer_.request_batch()];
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

// Commits each batch after a millisecond, and puts all batches into one slot.
class SingleSlotAppender final : public LogAppender {
 public:
  [[nodiscard]] BatchLimits get_limits() const override { return {256, 200us}; }
  AppendedBatch append_batch(SegmentHeader header, SegmentBuilder records) override {
    header.slot = {1, 0};
    return {records.finish_segment(header), commit_batch()};
  }
  Task<Result<bool>> confirm_term() override { co_return true; }
  Task<std::optional<uint64_t>> find_final_batch_count(uint64_t committed_count) override { co_return committed_count; }

 private:
  static Task<bool> commit_batch() {
    co_await sleep_for(1ms);
    co_return true;
  }
};

TEST_F(LogWriterTest, CountsBatchesIndependentlyOfSlots) {
  SingleSlotAppender appender;
  std::vector<uint64_t> expected_indexes;
  std::vector<uint64_t> committed_indexes;  // Of the batch of each record.
  uint64_t batch_count = 0;
  LogWriter writer(appender, 0, {[&](const Segment& batch) {
                     committed_indexes.insert(committed_indexes.end(), batch.records.size(), batch_count++);
                   }});
  for (int index = 0; index < 1000; ++index) {
    writer.append_record({{OperationType::kPutRow, 1, "key", "value"}});
    expected_indexes.push_back(writer.request_batch());
    scheduler_.run_for(100us);
  }
  scheduler_.run_for(2ms);
  EXPECT_EQ(committed_indexes, expected_indexes);
  EXPECT_EQ(writer.get_committed_batch_count(), batch_count);
  EXPECT_GE(batch_count, 500);
}

}  // namespace
}  // namespace fstore
