#include "cluster/node/cluster_fixture.h"

namespace fstore::simulation {
namespace {

struct UnknownMessage {
  static constexpr auto kType = static_cast<MessageType>(200);
  std::string text = "from a later version";

  static void visit_fields(auto& self, auto& archive) { archive(self.text); }
};

struct LongerHello : Hello {
  uint64_t appended_field = 7;

  static void visit_fields(auto& self, auto& archive) {
    Hello::visit_fields(self, archive);
    archive(self.appended_field);
  }
};

TEST(MessageCodingTest, AppendedFieldIsIgnoredOrDefaulted) {
  const SharedBytes longer = encode_message(LongerHello{{.node_id = 5}, 9});
  EXPECT_EQ(decode_message<Hello>(*longer)->node_id, 5);
  EXPECT_EQ(decode_message<LongerHello>(*longer)->appended_field, 9);
  EXPECT_EQ(decode_message<LongerHello>(*encode_message(Hello{5}))->appended_field, 7);
}

TEST(MessageCodingTest, DamagedMessageIsAnError) {
  std::string bytes = *encode_message(Probe{1234});
  bytes[7] ^= 1;
  EXPECT_FALSE(FollowerMessages::dispatch_message(bytes, [](const auto& /*message*/) { FAIL(); }));
}

class StreamTest : public ClusterFixture {
 protected:
  template <typename T>
  T run_task(Task<T> task) {
    const Executor::Scope scope(get_cluster().get_executor());
    TaskGroup tasks;
    return get_cluster().get_scheduler().wait_for_future(tasks.spawn(std::move(task)));
  }

  void subscribe() {
    transport_ = get_cluster().get_network().create_transport("peer:1");
    channel_ = run_task(transport_->connect(get_node(0).get_address(), ChannelKind::kLog, kNoDeadline)).value();
    channel_->send_message(encode_message(Subscribe{read_stored_root().database_id, "peer:1"}));
  }
  // Returns the types of the messages up to the reply to a new probe.
  std::set<int> receive_types() {
    channel_->send_message(encode_message(Probe()));
    std::set<int> types;
    while (!types.contains(fmt::underlying(MessageType::kProbeReply))) {
      types.insert(static_cast<uint8_t>(run_task(channel_->receive_message(1s)).value()->at(5)));
    }
    return types;
  }
  SubscriberInfo get_last_subscriber() { return get_node(0).get_node().list_subscribers().back(); }

  static constexpr int kRoot = fmt::underlying(ObjectType::kRoot);
  static constexpr int kSegment = fmt::underlying(ObjectType::kSegment);
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<Channel> channel_;
};

TEST_F(StreamTest, SubscriberWithoutHandshakeGetsNoSegments) {
  start_cluster();
  subscribe();
  run_for(1s);
  EXPECT_THAT(receive_types(), testing::Not(testing::Contains(kSegment)));
  EXPECT_NE(get_last_subscriber().address, "peer:1");
}

TEST_F(StreamTest, PrimarySkipsUnknownMessagesAndSendsSegmentsOnlyAfterStartStream) {
  start_cluster();
  subscribe();
  channel_->send_message(encode_message(LongerHello{{5, StoredFormat{9}, {UnknownMessage::kType}}}));
  channel_->send_message(encode_message(UnknownMessage()));
  EXPECT_THAT(receive_types(), testing::ElementsAre(kRoot, 17, 19, 21));
  EXPECT_NE(get_last_subscriber().address, "peer:1");

  channel_->send_message(encode_message(StartStream{0}));
  EXPECT_THAT(receive_types(), testing::Contains(kSegment));
  EXPECT_EQ(get_last_subscriber().node_id, 5);
  EXPECT_EQ(get_last_subscriber().newest_stored_format, StoredFormat{9});
}

TEST_F(StreamTest, FollowerSkipsUnknownMessages) {
  options_.roles = {StartupRole::kPrimary, StartupRole::kFollower};
  start_cluster();
  get_node(0).crash();
  std::vector<std::unique_ptr<Channel>> channels;
  get_cluster().get_network().start_listening(
      get_node(0).get_address(),
      [&](std::unique_ptr<Channel> channel, ChannelKind /*kind*/) { channels.push_back(std::move(channel)); });
  // The follower also connects to ask for the end of the log.
  const auto accept_subscriptions = [&] {
    size_t count = 0;
    for (std::unique_ptr<Channel>& channel : std::exchange(channels, {})) {
      if (!has_message_type<Subscribe>(*run_task(channel->receive_message(1s)).value())) continue;
      channel_ = std::move(channel);
      ++count;
    }
    return count;
  };
  while (accept_subscriptions() == 0) ASSERT_TRUE(run_until([&] { return !channels.empty(); }));
  channel_->send_message(encode_message(Hello{5, kNewestStoredFormat, FollowerMessages::list_types()}));
  for (int index = 0; index < 30; ++index, run_for(100ms)) channel_->send_message(encode_message(UnknownMessage()));
  get_cluster().get_network().stop_listening(get_node(0).get_address());
  EXPECT_EQ(accept_subscriptions(), 0);
}

}  // namespace
}  // namespace fstore::simulation
