#include "simulation/channel_server.h"

namespace fstore::simulation {

void ChannelServer::add_channel(std::unique_ptr<Channel> channel) {
  if (tasks_.get_task_count() == 0) tasks_.spawn(publish_followers());
  tasks_.spawn(serve_channel(std::move(channel)));
}

Task<> ChannelServer::serve_channel(std::unique_ptr<Channel> channel) {
  constexpr size_t kSegmentBytes = 1500;
  std::optional<Session> session;
  const auto send_replies = [&] {
    for (std::string_view output; !(output = session->get_output().substr(0, kSegmentBytes)).empty();) {
      channel->send_message(share_bytes(std::string(output)));
      session->consume_output(output.size());
    }
  };
  session.emplace(worker_, send_replies);
  while (const Result<SharedBytes> message = co_await channel->receive_message(Duration::max())) {
    session->receive_bytes(**message);
    send_replies();
  }
}

// In production the Monitor does this.
Task<> ChannelServer::publish_followers() {
  for (;; co_await sleep_for(100ms)) {
    worker_.context.node.get_control_executor().post([&context = worker_.context] {
      context.info.followers.clear();
      for (const SubscriberInfo& follower : context.node.list_subscribers()) {
        if (follower.address.empty()) continue;
        context.info.followers[follower.address] = {.is_connected = true, .node_id = follower.node_id};
      }
    });
  }
}

}  // namespace fstore::simulation
