#include "tools/load_generator/write_client.h"

#include <algorithm>
#include <deque>

namespace fstore::bench {
namespace {

using history::Outcome;

constexpr size_t kMaxPendingWriteCount = 200'000;
constexpr Duration kMaintenanceInterval = 10ms;
constexpr Duration kRedirectLifetime = 500ms;

}  // namespace

class WriteClient::WriteChannel final : public Channel {
 public:
  explicit WriteChannel(WriteClient& owner) : Channel(owner.poller_, owner.context_.protocol.get()), owner_(owner) {
    assign_connection_id();
  }

  void send_write(CompletedWrite&& write, std::optional<std::string_view> expected_value) {
    const auto generate_value = [&](TableNumber table) {
      const std::optional<std::string_view> value = std::exchange(expected_value, std::nullopt);
      return value ? *value : owner_.values_.generate_value(table);
    };
    const size_t reply_count = owner_.context_.protocol->append_write(get_output(), write.operations, generate_value);
    owner_.context_.events.push_event(history::WriteRequest{write.result.write_id, connection_id_, write.operations});
    pending_writes_.push_back({std::move(write), reply_count, BootClock::now()});
    if (!std::exchange(needs_flush_, true)) owner_.unflushed_channels_.push_back(this);
  }

  void flush_writes() {
    needs_flush_ = false;
    if (is_open()) flush_output();
  }

  void check_timeout(TimePoint now) {
    const Duration timeout = owner_.context_.options.write_timeout;
    if ((!pending_writes_.empty() && now - pending_writes_.front().send_time > timeout) ||
        (is_open() && !is_established() && now - get_connect_time() > timeout)) {
      fail_connection(Outcome::kTimeout);
    }
  }

 private:
  struct PendingWrite {
    CompletedWrite write;
    size_t missing_reply_count = 0;
    TimePoint send_time;
    std::optional<Outcome> queueing_outcome;  // From the first reply before EXEC's that was not a status.
  };

  void assign_connection_id() { connection_id_ = owner_.next_connection_id_++; }

  void complete_front(TimePoint receive_time) {
    pending_writes_.front().write.result.receive_time = receive_time;
    owner_.complete_write(std::move(pending_writes_.front().write));
    pending_writes_.pop_front();
  }

  bool handle_reply(client::Reply reply, TimePoint receive_time) override {
    if (pending_writes_.empty()) return false;
    PendingWrite& pending = pending_writes_.front();
    history::WriteResult& result = pending.write.result;
    const bool is_last = --pending.missing_reply_count == 0;
    if (!is_last && reply[0].type == owner_.context_.protocol->get_intermediate_reply_type()) return true;
    if (reply[0].type == client::ReplyType::kError) owner_.handle_error_reply(reply);
    owner_.context_.protocol->decode_write_reply(reply, result);
    if (!is_last) {
      // A command inside MULTI that returns a position was executed outside the transaction.
      if (result.outcome == Outcome::kOk) pending.queueing_outcome = Outcome::kMalformed;
      if (!pending.queueing_outcome) pending.queueing_outcome = result.outcome;
      return true;
    }
    if (pending.queueing_outcome) {
      result.outcome = result.outcome == Outcome::kOk ? Outcome::kMalformed : *pending.queueing_outcome;
    }
    complete_front(receive_time);
    return true;
  }

  void handle_failure(Outcome outcome) override {
    assign_connection_id();
    while (!pending_writes_.empty()) {
      pending_writes_.front().write.result.outcome = outcome;
      complete_front(BootClock::now());
    }
  }

  WriteClient& owner_;
  uint64_t connection_id_ = 0;
  bool needs_flush_ = false;
  std::deque<PendingWrite> pending_writes_;
};

// Reads the expected value of each ROW.CAS. Each connection is a session of its own.
class WriteClient::ReadChannel final : public Channel {
 public:
  ReadChannel(WriteClient& owner, uint32_t index)
      : Channel(owner.poller_, owner.context_.protocol.get()), owner_(owner), index_(index) {
    const Options& options = owner.context_.options;
    node_ = options.get_first_read_node() + (index % (options.get_node_count() - options.get_first_read_node()));
  }

  void send_read(history::Row row, TimePoint intended_time) {
    Context& context = owner_.context_;
    const TimePoint now = BootClock::now();
    if (!is_open()) session_id_ = context.next_session_id++;
    pending_reads_.push_back({.traffic = history::Traffic::kCompareAndSet,
                              .node = node_,
                              .session = session_id_,
                              .intended_time = intended_time,
                              .send_time = now,
                              .rows = {row}});
    if (open_connection(context.get_routed_address(node_, index_), ChannelRole::kReader, now)) {
      context.protocol->append_read(get_output(), pending_reads_.back());
      flush_output();
    } else {
      handle_failure(Outcome::kNotSent);
    }
  }

  void check_timeout(TimePoint now) {
    if (pending_reads_.empty()) return;
    if (now - pending_reads_.front().send_time > owner_.context_.options.read_timeout)
      fail_connection(Outcome::kTimeout);
  }

 private:
  void complete_front(TimePoint receive_time, std::optional<std::string_view> value) {
    history::Read& read = pending_reads_.front();
    read.receive_time = receive_time;
    owner_.context_.events.push_event(read);
    std::vector<history::Operation> operations{{history::OperationKind::kExpect, read.rows[0]},
                                               {history::OperationKind::kPut, read.rows[0]}};
    if (history::has_position(read.outcome)) {
      --owner_.pending_count_;  // send_write() counts it again.
      owner_.send_write(std::move(operations), read.traffic, read.intended_time, value);
    } else {
      owner_.complete_write({std::move(operations),
                             {.outcome = Outcome::kNotSent,
                              .intended_time = read.intended_time,
                              .receive_time = receive_time,
                              .traffic = read.traffic}});
    }
    pending_reads_.pop_front();
  }

  bool handle_reply(client::Reply reply, TimePoint receive_time) override {
    if (pending_reads_.empty()) return false;
    history::Read& read = pending_reads_.front();
    owner_.context_.protocol->decode_read_reply(reply, read);
    complete_front(receive_time, read.rows[0].value != history::kNil ? std::optional(reply.back().text) : std::nullopt);
    return true;
  }

  void handle_failure(Outcome outcome) override {
    while (!pending_reads_.empty()) {
      pending_reads_.front().outcome = outcome;
      complete_front(BootClock::now(), std::nullopt);
    }
  }

  WriteClient& owner_;
  uint32_t index_;
  uint32_t node_ = 0;
  uint32_t session_id_ = 0;
  std::deque<history::Read> pending_reads_;
};

WriteClient::WriteClient(Context& context, const Monitor& monitor)
    : context_(context), monitor_(monitor), values_(context.options), channels_(context.options.get_node_count()) {
  for (auto& node_channels : channels_) {
    std::generate_n(std::back_inserter(node_channels), context.options.write_connection_count,
                    [this] { return std::make_unique<WriteChannel>(*this); });
  }
  for (uint32_t index = 0; index < context.options.write_connection_count; ++index) {
    read_channels_.push_back(std::make_unique<ReadChannel>(*this, index));
  }
}

WriteClient::~WriteClient() = default;

WriteClient::WriteChannel* WriteClient::find_channel() {
  if (pending_count_ > kMaxPendingWriteCount) return nullptr;
  const auto& channels = channels_[primary_node_];
  for (size_t attempt = 0; attempt < channels.size(); ++attempt) {
    WriteChannel& channel = *channels[next_channel_index_++ % channels.size()];
    if (channel.is_established()) return &channel;
  }
  return nullptr;
}

void WriteClient::send_write(std::vector<history::Operation> operations, history::Traffic traffic,
                             TimePoint intended_time, std::optional<std::string_view> expected_value) {
  ++pending_count_;
  const history::WriteResult result{.write_id = next_write_id_++,
                                    .outcome = Outcome::kNotSent,
                                    .intended_time = intended_time,
                                    .receive_time = BootClock::now(),
                                    .is_schema_change = operations.front().is_schema_change(),
                                    .traffic = traffic};
  if (WriteChannel* channel = find_channel()) {
    channel->send_write({std::move(operations), result}, expected_value);
  } else {
    complete_write({std::move(operations), result});
  }
}

void WriteClient::send_compare_and_set(history::Row row, TimePoint intended_time) {
  ++pending_count_;
  read_channels_[next_read_channel_index_++ % read_channels_.size()]->send_read(row, intended_time);
}

void WriteClient::complete_write(CompletedWrite&& write) {
  if (write.result.outcome == Outcome::kOk) highest_position_ = std::max(highest_position_, write.result.position);
  context_.events.push_event(write.result);
  completed_writes_.push_back(std::move(write));
}

// Only the nodes named in the options are ever contacted.
void WriteClient::handle_error_reply(client::Reply reply) {
  last_error_ = reply[0].text;
  const std::string_view address = client::get_error_field(reply, "primary");
  for (uint32_t node = 0; node < channels_.size(); ++node) {
    if (context_.options.get_node_address(node) != address) continue;
    primary_node_ = node;
    redirect_expiry_time_ = BootClock::now() + kRedirectLifetime;
  }
}

void WriteClient::maintain_channels(TimePoint now) {
  maintenance_time_ = now + kMaintenanceInterval;
  if (now >= redirect_expiry_time_) primary_node_ = monitor_.find_primary().value_or(primary_node_);
  for (const auto& node_channels : channels_) {
    for (const auto& channel : node_channels) channel->check_timeout(now);
  }
  for (const auto& channel : read_channels_) channel->check_timeout(now);
  for (size_t index = 0; const auto& channel : channels_[primary_node_]) {
    channel->open_connection(context_.options.routes_writes ? context_.get_routed_address(primary_node_, index++)
                                                            : context_.node_addresses[primary_node_],
                             ChannelRole::kWriter, now);
  }
}

std::vector<CompletedWrite> WriteClient::poll_writes(TimePoint deadline) {
  for (WriteChannel* channel : unflushed_channels_) channel->flush_writes();
  unflushed_channels_.clear();
  if (const TimePoint now = BootClock::now(); now >= maintenance_time_) maintain_channels(now);
  poller_.poll_channels(std::min(deadline, maintenance_time_));
  pending_count_ -= completed_writes_.size();
  return std::exchange(completed_writes_, {});
}

}  // namespace fstore::bench
