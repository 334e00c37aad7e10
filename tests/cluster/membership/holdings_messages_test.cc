#include <gtest/gtest.h>

#include <deque>

#include "cluster/membership/holdings_publisher.h"
#include "support/scheduler.h"

namespace fstore {
namespace {

// Receives its own messages, with the size limit of a peer's channel.
class LoopbackChannel final : public Channel {
 public:
  void send_message(SharedBytes message) override { messages.push_back(std::move(message)); }
  [[nodiscard]] size_t get_unsent_bytes() const override { return 0; }
  Task<Result<SharedBytes>> receive_message(Duration /*idle_timeout*/) override {
    if (messages.empty()) co_return make_error(ErrorCode::kUnavailable, "no message was sent");
    SharedBytes message = std::move(messages.front());
    messages.pop_front();
    if (message->size() > kMiB) co_return make_error(ErrorCode::kUnavailable, "message of {} bytes", message->size());
    co_return message;
  }

  std::deque<SharedBytes> messages;
};

class HoldingsMessagesTest : public testing::Test {
 protected:
  static std::vector<PackId> make_pack_ids(size_t pack_count, PackId step) {
    std::vector<PackId> packs(pack_count, step);
    std::partial_sum(packs.begin(), packs.end(), packs.begin());
    return packs;
  }
  Result<HoldingsUpdate> receive_update() {
    return scheduler_.run_task(executor_, receive_holdings_update(channel_, 1s));
  }

  Scheduler scheduler_;
  VirtualExecutor& executor_ = scheduler_.create_executor();
  LoopbackChannel channel_;
};

TEST_F(HoldingsMessagesTest, MemberPublishesOverAMillionPacks) {
  const std::vector<PackId> packs = make_pack_ids(1'100'000, 1);
  const Executor::Scope scope(executor_);
  HolderIndex index;
  for (const PackId pack : packs) index.set_pack(pack, {CopyTracker::kOwnMask});
  CopyTracker copies(index);
  HoldingsPublisher publisher(copies, [](PackId) {});
  // The subscriber sends nothing, and its connection stays open.
  struct SubscriberChannel final : Channel {
    explicit SubscriberChannel(Channel& channel) : target(channel) {}
    void send_message(SharedBytes message) override { target.send_message(std::move(message)); }
    [[nodiscard]] size_t get_unsent_bytes() const override { return 0; }
    Task<Result<SharedBytes>> receive_message(Duration /*idle_timeout*/) override {
      co_await sleep_for(1h);
      co_return make_error(ErrorCode::kUnavailable, "the subscriber disconnected");
    }
    Channel& target;
  } subscriber(channel_);
  TaskGroup tasks;
  tasks.spawn(publisher.serve_subscriber(subscriber));

  const Result<HoldingsUpdate> update = receive_update();
  ASSERT_TRUE(update) << update.error().message;
  EXPECT_EQ(update->added.list_packs(), packs);
}

TEST_F(HoldingsMessagesTest, PartsJoinToTheUpdateAndAreValidUpdatesThemselves) {
  const std::vector<PackId> added = make_pack_ids(300'001, PackId{1} << 44);
  const std::vector<PackId> removed = make_pack_ids(200'003, (PackId{1} << 44) + 1);
  const MemberProgress progress{7, DiskState::kAccepting, true, 9};
  send_holdings_update(channel_, {progress, PackIdList::from_sorted(added), PackIdList::from_sorted(removed)});
  EXPECT_EQ(channel_.messages.size(), 4);
  for (const SharedBytes& message : channel_.messages) {
    const Result<HoldingsUpdate> part = decode_message<HoldingsUpdate>(*message);
    ASSERT_TRUE(part);
    EXPECT_TRUE(progress == *part);
    EXPECT_TRUE(std::ranges::includes(added, part->added.list_packs()));
  }
  const Result<HoldingsUpdate> update = receive_update();
  ASSERT_TRUE(update) << update.error().message;
  EXPECT_EQ(update->added.list_packs(), added);
  EXPECT_EQ(update->removed.list_packs(), removed);
  EXPECT_TRUE(channel_.messages.empty());
}

}  // namespace
}  // namespace fstore
