#include "simulation/channel_server.h"

#include "server/session/link_session.h"

namespace fstore::simulation {

void ChannelServer::add_channel(std::unique_ptr<Channel> channel) {
  if (tasks_.get_task_count() == 0) tasks_.spawn(publish_followers());
  tasks_.spawn(serve_channel(std::move(channel)));
}

Task<> ChannelServer::serve_channel(std::unique_ptr<Channel> channel) {
  constexpr size_t kSegmentBytes = 1500;
  std::optional<Session> session;
  std::optional<LinkSession> link;
  const auto send_output = [&](auto& source) {
    for (std::string_view output; !(output = source.get_output().substr(0, kSegmentBytes)).empty();) {
      channel->send_message(share_bytes(std::string(output)));
      source.consume_output(output.size());
    }
  };
  session.emplace(worker_, [&] { send_output(*session); });
  while (const Result<SharedBytes> message = co_await channel->receive_message(Duration::max())) {
    // LINK may have waited for its turn, so its reply can be later than the call that has received it.
    if (!link && session->get_state() == SessionState::kLinking) {
      link.emplace(worker_, session->get_link_request(), [&] { send_output(*link); });
    }
    if (link) {
      link->receive_bytes(**message);
      continue;
    }
    session->receive_bytes(**message);
    send_output(*session);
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
