#include "cluster/node/exit_check.h"

#include <algorithm>

#include "cluster/store_log/tail_recovery.h"

namespace fstore {
namespace {

constexpr Duration kPollInterval = 5ms;
// The last messages of a primary that has exited may still be in transit for this long.
constexpr Duration kTransitTime = 20ms;

enum class Outcome : uint8_t { kUnreachable, kNoContact, kContact };

Task<Outcome> request_contact(Transport& transport, std::string address, Term term, TimePoint deadline) {
  const Result<std::unique_ptr<Channel>> channel = co_await transport.connect(std::move(address), deadline);
  if (!channel) co_return Outcome::kUnreachable;
  (*channel)->send_message(encode_message(ContactRequest{term}));
  // Version 0.5.0 closes the channel.
  const Result<SharedBytes> bytes = co_await (*channel)->receive_message(deadline - get_current_time());
  const bool has_contact = bytes && decode_message<ContactReply>(**bytes).value_or(ContactReply()).has_contact;
  co_return has_contact ? Outcome::kContact : Outcome::kNoContact;
}

}  // namespace

Task<bool> confirm_exit(Replica replica, Transport& transport, std::string own_address) {
  const std::shared_ptr<const Root> root = replica.roots.get_newest_root();
  const std::vector<std::string> addresses = co_await read_node_addresses(replica.store);
  const TimePoint deadline = get_current_time() + kTailQueryTimeout;
  TaskGroup tasks;
  std::vector<Future<Outcome>> outcomes;
  for (const std::string& address : addresses) {
    if (address == own_address || address == root->primary_address) continue;
    outcomes.push_back(tasks.spawn(request_contact(transport, address, root->term, deadline)));
  }
  Outcome best = outcomes.empty() ? Outcome::kNoContact : Outcome::kUnreachable;
  for (Future<Outcome>& outcome : outcomes) best = std::max(best, co_await outcome);
  co_return best == Outcome::kNoContact;
}

Task<> report_contact(std::unique_ptr<Channel> channel, SharedBytes message,
                      std::function<const PrimaryContact*()> find_contact) {
  const Result<ContactRequest> request = decode_message<ContactRequest>(*message);
  if (!request) co_return;
  const TimePoint request_time = get_current_time();
  ContactReply reply;
  for (; get_current_time() < request_time + kTailQueryTimeout; co_await sleep_for(kPollInterval)) {
    const PrimaryContact* contact = find_contact();
    if (contact == nullptr || contact->term != request->term || !contact->is_connected) break;
    reply.has_contact = std::max(contact->heartbeat_time, contact->segment_time) > request_time + kTransitTime;
    if (reply.has_contact) break;
  }
  channel->send_message(encode_message(reply));
  std::ignore = co_await channel->receive_message(kTailQueryTimeout);  // Closing it could discard the reply.
}

}  // namespace fstore
