#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/metadata/database_opener.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/stored_objects.h"
#include "support/memory_object_store.h"
#include "support/scheduler.h"

namespace fstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kDatabaseId = 7;

// One node's view of the root.
struct RootClient {
  explicit RootClient(MemoryBucket& bucket) : store(bucket) {}

  MemoryObjectStore store;
  ErrorReporter errors;
  RootTracker roots{store, errors};
};

class RootTest : public testing::Test {
 protected:
  void put_object(std::string_view key, std::string bytes) {
    ASSERT_TRUE(bucket_.put_object({std::string(key), share_bytes(std::move(bytes))}));
  }
  void start_opening(RootClient& client, std::optional<uint64_t> new_database_id) {
    tasks_.spawn(open_database(client.store, client.roots, client.errors,
                               new_database_id ? std::optional(Root{*new_database_id}) : std::nullopt));
  }
  Result<StoredRoot> read_root(RootClient& client) {
    return scheduler_.wait_for_future(tasks_.spawn(client.roots.read_root()));
  }
  StoredRoot create_root() {
    put_object(kRootKey, encode_object(Root{kDatabaseId}));
    return *read_root(first_);
  }
  Future<Result<StoredRoot>> start_claim(RootClient& client, const StoredRoot& expected, uint64_t nonce) {
    Root claim = expected.root;
    ++claim.term;
    claim.primary_nonce = nonce;
    return tasks_.spawn(client.roots.replace_root(expected, claim));
  }
  Result<StoredRoot> raise_format(RootClient& client, const StoredRoot& expected) {
    Root root = expected.root;
    root.stored_format = StoredFormat::k2;
    return scheduler_.wait_for_future(tasks_.spawn(client.roots.replace_root(expected, root)));
  }
  std::string wait_for_fatal_error() { return scheduler_.wait_for_future(first_.errors.get_fatal_error()).message; }

  Scheduler scheduler_;
  Executor::Scope scope_{scheduler_.create_executor()};
  MemoryBucket bucket_{scheduler_.create_executor()};
  RootClient first_{bucket_};
  RootClient second_{bucket_};
  TaskGroup tasks_;
};

TEST_F(RootTest, ConcurrentCreatorsAgreeOnOneDatabase) {
  start_opening(first_, 1);
  start_opening(second_, 2);
  scheduler_.run_task(Executor::get_current(), tasks_.join());
  EXPECT_EQ(first_.roots.get_newest_root()->database_id, second_.roots.get_newest_root()->database_id);
}

TEST_F(RootTest, DeposedPrimaryKeepsThePageListThatItsSuccessorStored) {
  ASSERT_TRUE(scheduler_.wait_for_future(start_claim(first_, create_root(), 1)));
  ASSERT_TRUE(scheduler_.wait_for_future(start_claim(second_, *read_root(second_), 2)));
  const std::string key = get_page_list_key({1, 1});
  put_object(key, "successor");
  EXPECT_TRUE(scheduler_.wait_for_future(tasks_.spawn(create_object(first_.store, key, share_bytes("deposed")))));
  EXPECT_EQ(*bucket_.get_object({key})->body, "successor");
}

TEST_F(RootTest, FollowerWaitsOnEmptyPrefixWithoutWriting) {
  start_opening(first_, std::nullopt);
  scheduler_.run_for(10s);
  EXPECT_TRUE(bucket_.get_keys().empty());
  EXPECT_FALSE(first_.errors.get_fatal_error().is_ready());

  start_opening(second_, kDatabaseId);
  scheduler_.run_task(Executor::get_current(), tasks_.join());
  EXPECT_EQ(first_.roots.get_newest_root()->database_id, kDatabaseId);
}

TEST_F(RootTest, ForeignPrefixIsFatalAndUntouched) {
  put_object("photos/1.jpg", "image");
  start_opening(first_, kDatabaseId);
  EXPECT_THAT(wait_for_fatal_error(), HasSubstr("photos/1.jpg"));
  scheduler_.run_for(5s);
  EXPECT_THAT(bucket_.get_keys(), ElementsAre("photos/1.jpg"));
}

TEST_F(RootTest, ForeignRootIsFatalAndUntouched) {
  put_object(kRootKey, "another program's root object");
  start_opening(first_, kDatabaseId);
  EXPECT_THAT(wait_for_fatal_error(), HasSubstr("not an fstore object"));
  EXPECT_EQ(first_.store.get_traffic().put_count, 0);
}

TEST_F(RootTest, NewerFormatIsFatal) {
  std::string bytes = begin_envelope(Root::kType, Root::kNewestVersion + 1);
  finish_envelope(bytes);
  put_object(kRootKey, bytes);
  start_opening(first_, kDatabaseId);
  EXPECT_THAT(wait_for_fatal_error(), HasSubstr("needs a newer fstore"));
  EXPECT_EQ(first_.store.get_traffic().put_count, 0);
}

TEST_F(RootTest, CorruptionInTransitIsRetried) {
  create_root();
  first_.store.add_fault_rule({.fault = StoreFault::kCorruptResponse, .request_count = 2});
  EXPECT_TRUE(read_root(first_));
}

TEST_F(RootTest, SealedTermPublishesNoCheckpoint) {
  const StoredRoot claim = *scheduler_.wait_for_future(start_claim(first_, create_root(), 1));
  Root root = claim.root;
  root.checkpoint.id = 1;
  root.checkpoint_terms = {root.term};
  first_.roots.mark_term_sealed(root.term);
  Future<Result<StoredRoot>> update = tasks_.spawn(first_.roots.replace_root(claim, root));
  scheduler_.run_for(10s);
  EXPECT_EQ(read_root(second_)->root.checkpoint.id, 0);

  ASSERT_TRUE(scheduler_.wait_for_future(start_claim(second_, claim, 2)));
  ASSERT_TRUE(read_root(first_));
  EXPECT_TRUE(has_error_code(scheduler_.wait_for_future(std::move(update)), ErrorCode::kPreconditionFailed));
}

TEST_F(RootTest, BackupOfASuccessorReplacesTheCheckpointOfADeposedPrimary) {
  const auto make_root = [](uint64_t version, Term term, std::vector<Term> checkpoint_terms) {
    Root root{kDatabaseId, version, term};
    root.checkpoint.id = checkpoint_terms.size();
    root.checkpoint_terms = std::move(checkpoint_terms);
    return root;
  };
  const auto is_replaced = [&](const Root& root, const Root& backup) {
    put_object(get_root_backup_key({backup.term, backup.version}), encode_object(backup));
    return scheduler_.wait_for_future(tasks_.spawn(find_root_backups(first_.store, root)))->newer_root.has_value();
  };
  const Root claim = make_root(11, 2, {1});
  EXPECT_FALSE(is_replaced(make_root(11, 1, {1, 1}), claim)) << "term 2 has not started";
  put_object(get_log_key({2, 5}), "segment");
  EXPECT_TRUE(is_replaced(make_root(11, 1, {1, 1}), claim));
  EXPECT_TRUE(is_replaced(make_root(12, 2, {1, 1}), make_root(12, 2, {1}))) << "a claim with the name of the backup";
  EXPECT_FALSE(is_replaced(make_root(13, 2, {1, 2}), make_root(12, 2, {1})));
  EXPECT_TRUE(is_replaced(make_root(20, 1, {1, 1, 1, 1}), make_root(13, 2, {1, 2})));
}

TEST_F(RootTest, RolledBackRootIsFatal) {
  const StoredRoot original = create_root();
  ASSERT_TRUE(scheduler_.wait_for_future(start_claim(first_, original, 1)));
  put_object(kRootKey, encode_object(original.root));
  EXPECT_FALSE(read_root(first_));
  EXPECT_THAT(wait_for_fatal_error(), HasSubstr("rolled back"));
}

TEST_F(RootTest, RootOfAnotherDatabaseIsFatal) {
  create_root();
  put_object(kRootKey, encode_object(Root{kDatabaseId + 1, 100}));
  EXPECT_FALSE(read_root(first_));
  EXPECT_THAT(wait_for_fatal_error(), HasSubstr("replaced"));
}

TEST_F(RootTest, DeletedRootIsFatal) {
  create_root();
  bucket_.delete_object(std::string(kRootKey));
  EXPECT_FALSE(read_root(first_));
  ASSERT_TRUE(first_.errors.get_fatal_error().is_ready());
  EXPECT_THAT(wait_for_fatal_error(), HasSubstr("deleted"));
}

TEST_F(RootTest, DelayedReadOfOlderVersionIsNotRollback) {
  const StoredRoot original = create_root();
  first_.store.add_fault_rule({.fault = StoreFault::kHoldResponse, .request_count = 1});
  const Future<Result<StoredRoot>> delayed = tasks_.spawn(first_.roots.read_root());
  scheduler_.run_for(10ms);
  ASSERT_TRUE(scheduler_.wait_for_future(start_claim(first_, original, 1)));
  first_.store.release_held_requests();
  EXPECT_TRUE(scheduler_.wait_for_future(delayed));
  EXPECT_EQ(first_.roots.get_newest_root()->term, 1);
  EXPECT_FALSE(first_.errors.get_fatal_error().is_ready());
}

TEST_F(RootTest, ExactlyOneOfTwoUpdatesWinsWhenBothRepliesAreLost) {
  const StoredRoot original = create_root();
  for (RootClient* client : {&first_, &second_}) {
    client->store.add_fault_rule({StoreOperation::kPut, "", StoreFault::kFailResponse});
  }
  const auto first_claim = start_claim(first_, original, 1);
  const auto second_claim = start_claim(second_, original, 2);
  const bool has_first_won = scheduler_.wait_for_future(first_claim).has_value();
  EXPECT_NE(scheduler_.wait_for_future(second_claim).has_value(), has_first_won);
  EXPECT_EQ(read_root(first_)->root.primary_nonce, has_first_won ? 1 : 2);
}

TEST_F(RootTest, UpdateKeepsFormatThatWasRaisedBeforeIt) {
  const StoredRoot original = create_root();
  ASSERT_TRUE(raise_format(second_, original));
  ASSERT_TRUE(scheduler_.wait_for_future(start_claim(first_, original, 1)));
  const Root root = read_root(first_)->root;
  EXPECT_EQ(root.term, 1);
  EXPECT_EQ(root.stored_format, StoredFormat::k2);
  EXPECT_EQ(root.version, original.root.version + 2);
}

TEST_F(RootTest, UpdateWhoseReplyIsLostSucceedsWhenFormatIsRaisedAfterIt) {
  const StoredRoot original = create_root();
  first_.store.add_fault_rule({StoreOperation::kPut, "", StoreFault::kFailResponse});
  first_.store.add_fault_rule({StoreOperation::kGet, "", StoreFault::kHoldRequest});
  const auto claim = start_claim(first_, original, 1);
  scheduler_.run_for(10ms);
  ASSERT_TRUE(raise_format(second_, *read_root(second_)));
  first_.store.release_held_requests();
  const Result<StoredRoot> claimed = scheduler_.wait_for_future(claim);
  ASSERT_TRUE(claimed);
  EXPECT_EQ(claimed->root.stored_format, StoredFormat::k2);
  EXPECT_EQ(claimed->etag, read_root(second_)->etag);
}

TEST_F(RootTest, RaisingFormatFailsAfterTakeover) {
  const StoredRoot original = create_root();
  ASSERT_TRUE(scheduler_.wait_for_future(start_claim(first_, original, 1)));
  EXPECT_TRUE(has_error_code(raise_format(second_, original), ErrorCode::kPreconditionFailed));
  EXPECT_EQ(read_root(first_)->root.stored_format, StoredFormat::k1);
}

TEST_F(RootTest, AbandonedUpdateThatArrivesLateChangesNothing) {
  const StoredRoot original = create_root();
  first_.store.add_fault_rule({.fault = StoreFault::kFailAndHold, .request_count = 1});
  const Result<StoredRoot> claimed = scheduler_.wait_for_future(start_claim(first_, original, 1));
  ASSERT_TRUE(claimed);
  ASSERT_TRUE(scheduler_.wait_for_future(start_claim(second_, *claimed, 2)));
  first_.store.release_held_requests();
  scheduler_.run_for(10ms);
  EXPECT_EQ(read_root(first_)->root.term, 2);
}

TEST_F(RootTest, PrefixThatAppearsEmptyOnceIsNotInitialized) {
  first_.store.set_request_hook([&](const StoreRequest& request, RequestBehavior& /*behavior*/) {
    if (request.operation == StoreOperation::kGet && first_.store.get_request_count(StoreOperation::kList) > 0) {
      put_object(kRootKey, encode_object(Root{kDatabaseId}));
    }
  });
  start_opening(first_, kDatabaseId + 1);
  scheduler_.run_task(Executor::get_current(), tasks_.join());
  EXPECT_EQ(first_.roots.get_newest_root()->database_id, kDatabaseId);
  EXPECT_EQ(first_.store.get_traffic().put_count, 0);
}

TEST_F(RootTest, LaterTermWithTheSameVersionIsFatal) {
  Root claim = scheduler_.wait_for_future(start_claim(first_, create_root(), 1))->root;
  ++claim.term;
  put_object(kRootKey, encode_object(claim));
  ASSERT_FALSE(read_root(first_));
  EXPECT_THAT(wait_for_fatal_error(), HasSubstr("rolled back"));
}

TEST_F(RootTest, SecondClaimOfTheSameTermIsFatal) {
  Root claim = scheduler_.wait_for_future(start_claim(first_, create_root(), 1))->root;
  claim.primary_nonce = 2;
  put_object(kRootKey, encode_object(claim));
  EXPECT_FALSE(read_root(first_));
  EXPECT_THAT(wait_for_fatal_error(), HasSubstr("replaced"));
}

}  // namespace
}  // namespace fstore
