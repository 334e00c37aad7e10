#include "router/nodes/link.h"

#include "router/nodes/upstream_pool.h"
#include "runtime/base/coverage.h"
#include "runtime/client/resp.h"

namespace fstore::router {
namespace {

// A stream can transfer one byte per nanosecond of the round trip, and at least this much.
constexpr size_t kMinWindowBytes = 256 * kKiB;
// A link with unsent frames gets this many more requests than the others, which saves system calls on both sides.
constexpr size_t kBatchingPreference = 16;
constexpr size_t kUnresponsiveLoad = 1'000'000;
constexpr Duration kBusyPingInterval = 50ms;
constexpr Duration kIdlePingInterval = 1s;
constexpr Duration kIdleTimeout = 10s;

}  // namespace

Link::Link(UpstreamPool& pool, Backend& node, size_t index)
    : pool_(pool),
      node_(node.shared_from_this()),
      index_(index),
      max_window_bytes_(std::clamp(static_cast<size_t>(node.round_trip_time / 1ns), kMinWindowBytes, kMaxWindowBytes)) {
  tasks_.spawn(connect());
}

size_t Link::get_load() const {
  if (has_timed_out_) return SIZE_MAX;
  const size_t request_count = upstreams_.size() - idle_upstreams_.size();
  return request_count + (output_.empty() ? kBatchingPreference : 0) + (is_late_ || !stream_ ? kUnresponsiveLoad : 0);
}

Task<> Link::connect() {
  co_await yield_to_executor();  // The session that needs the link is still running.
  Result<std::unique_ptr<Stream>> stream = co_await open_stream();
  receive_time_ = pool_.update_time();
  if (!stream || is_closed_) co_return fail(Failure::kLost);
  pool_.counters_.opened_upstreams.increment();
  stream_ = std::move(*stream);
  stream_->set_handler(*this);
  send_ping();  // Also flushes the earlier frames.
  for (const auto& [id, upstream] : upstreams_) {
    upstream->start_waiting();
    upstream->flush_output();
  }
}

Task<Result<std::unique_ptr<Stream>>> Link::open_stream() {
  const TimePoint deadline = get_current_time() + kNodeTimeout;
  Signal changed;
  CommandChannel channel(changed);
  FSTORE_CO_RETURN_IF_ERROR(co_await channel.connect(pool_.transport_, node_->address, kNodeTimeout));
  // The threads of a router have consecutive seeds, so their first links go to different readers.
  const uint64_t reader_index = pool_.options_.random_seed * UpstreamPool::kMinLinkCount + index_;
  std::string command;
  client::append_command(command, {"LINK", std::to_string(node_->verified_id), std::to_string(reader_index),
                                   std::to_string(max_window_bytes_)});
  const Result<std::string> reply = co_await channel.call_command(std::move(command), deadline);
  if (has_error_code(reply, ErrorCode::kPermissionDenied)) {
    pool_.directory_.set_link_refusal(
        *node_, fmt::format("LINK needs a --user with the right monitor or replicate; {}", reply.error().message));
  } else if (!reply) {
    record_rare_branch("router reached another process than it had verified");
  }
  FSTORE_CO_RETURN_IF_ERROR(reply);
  pool_.directory_.set_link_refusal(*node_, {});
  co_return channel.release_stream();
}

Upstream& Link::acquire_upstream(const StreamClient& client, Upstream::Owner& owner) {
  const LoginHandle handle = client.account != nullptr ? find_or_add_handle(*client.account) : kAnonymousHandle;
  const bool is_new = idle_upstreams_.empty();
  while (is_new && upstreams_.contains(++next_stream_id_)) {
  }
  Upstream& upstream = is_new ? *(upstreams_[next_stream_id_] = std::make_unique<Upstream>(*this, next_stream_id_))
                              : *idle_upstreams_.back();
  if (!is_new) idle_upstreams_.pop_back();
  upstream.bind(handle, owner);
  std::array<unsigned char, 8> buffer{};
  const StreamBinding binding{handle, client.protocol, client.id};
  send_frame(binding.encode(is_new ? FrameType::kOpen : FrameType::kRebind, upstream.id_, buffer));
  return upstream;
}

void Link::return_upstream(Upstream& upstream) {
  upstream.start_time_ = pool_.get_time();
  idle_upstreams_.push_back(&upstream);
}

void Link::remove_upstream(Upstream& upstream) {
  send_frame({FrameType::kClose, upstream.id_});
  if (const auto idle = std::ranges::find(idle_upstreams_, &upstream); idle != idle_upstreams_.end()) {
    idle_upstreams_.erase(idle);
  }
  pool_.destroy_later(std::move(upstreams_.at(upstream.id_)));
  upstreams_.erase(upstream.id_);
}

void Link::send_frame(const Frame& frame) {
  if (is_closed_) return;
  append_frame(output_, frame);
  if (flush_timer_.is_pending() || !stream_) return;
  flush_timer_.start(kDistantPast, [this] {
    if (!stream_) return;
    flushed_bytes_ += output_.size();
    stream_->send_bytes(output_);
    clear_buffer(output_, kMinWindowBytes);
  });
}

void Link::receive_bytes(std::string_view bytes) {
  receive_time_ = node_->receive_time = pool_.update_time();
  ping_time_.reset();
  is_late_ = has_timed_out_ = false;
  if (bytes.size() < kMaxNodeReceiveBytes / 2) steady_time_ = receive_time_;
  reader_.set_input(bytes);
  for (std::optional<Frame> frame; !is_closed_ && (frame = reader_.read_frame());) receive_frame(*frame);
  if (reader_.is_malformed() || (is_draining_ && upstreams_.empty())) fail(Failure::kLost);
}

void Link::receive_frame(const Frame& frame) {
  if (frame.type == FrameType::kDrain) {
    is_draining_ = true;
    for (Upstream* upstream : list_upstreams()) upstream->receive_frame(frame);
  } else if (frame.type == FrameType::kSaturation) {
    is_saturated_ = frame.number != 0;
  } else if (frame.type == FrameType::kKill) {
    pool_.kill_client_(frame.number, frame.bytes);
  } else if (frame.type == FrameType::kLogout) {
    receive_logout(frame.id, static_cast<LogoutReason>(frame.number));
  } else if (frame.type == FrameType::kAccept) {
    const auto entry = handles_.find(frame.id);
    if (entry != handles_.end() && !std::exchange(entry->second.is_verified, true)) --unverified_count_;
    log_in_next_account();
  } else if (const auto entry = upstreams_.find(frame.id); entry != upstreams_.end()) {
    entry->second->receive_frame(frame);
  }
}

void Link::handle_end_of_stream(const Error* /*failure*/) {
  pool_.update_time();
  fail(Failure::kLost);
}

std::vector<Upstream*> Link::list_upstreams() const {
  std::vector<Upstream*> upstreams;
  for (const auto& [id, upstream] : upstreams_) upstreams.push_back(upstream.get());
  return upstreams;
}

void Link::fail(Failure failure) {
  if (is_closed_) return;
  const std::vector<Upstream*> upstreams = list_upstreams();
  if (failure == Failure::kLost) {
    is_closed_ = true;
    const uint64_t transmitted_offset = flushed_bytes_ - (stream_ ? stream_->get_untransmitted_bytes() : 0);
    for (Upstream* upstream : upstreams) upstream->record_link_loss(transmitted_offset);
  }
  for (Upstream* upstream : upstreams) upstream->fail(failure);
  // After a partition, a new connection works before the old one has retransmitted.
  if (failure == Failure::kTimeout && !is_in_use()) return fail(Failure::kLost);
  if (!is_closed_) return;
  if (std::exchange(stream_, nullptr)) pool_.counters_.closed_upstreams.increment();
  while (!handles_.empty()) remove_handle(handles_.begin()->first);
  pool_.remove_link(*this);
}

void Link::record_late_reply() {
  is_late_ = true;
  send_ping();
}

void Link::send_ping() {
  if (ping_time_ || !stream_) return;
  ping_time_ = pool_.get_time();
  send_frame({FrameType::kPing});
}

void Link::check_health() {
  if (!stream_) return;
  const TimePoint now = pool_.get_time();
  has_timed_out_ = ping_time_ && now - receive_time_ >= kNodeTimeout;
  // The link is lost without an error only if the node answers elsewhere.
  if (ping_time_ && (node_->is_silent || now - node_->receive_time > kNodeTimeout / 3)) ping_time_ = now;
  if (ping_time_ && now - *ping_time_ >= kNodeTimeout + node_->round_trip_time) return fail(Failure::kLost);
  if (now - receive_time_ >= (is_in_use() ? kBusyPingInterval : kIdlePingInterval)) send_ping();
  while (!idle_upstreams_.empty() && now - idle_upstreams_.front()->start_time_ > kIdleTimeout) {
    idle_upstreams_.front()->close();
  }
  log_in_next_account();
}

LoginHandle Link::find_or_add_handle(Account& account) {
  const auto [entry, is_new] = account_handles_.try_emplace(&account, next_handle_);
  if (!is_new) return entry->second;
  handles_.emplace(next_handle_, Handle{&account});
  ++unverified_count_;
  ++account.handle_count;
  send_frame({FrameType::kLogin, next_handle_, account.user.size(), account.user + account.password});
  return next_handle_++;
}

Account* Link::remove_handle(LoginHandle handle) {
  const auto entry = handles_.find(handle);
  if (entry == handles_.end()) return nullptr;
  const auto [account, is_verified] = entry->second;
  handles_.erase(entry);
  account_handles_.erase(account);
  --account->handle_count;
  if (!is_verified) --unverified_count_;
  return account;
}

void Link::remove_account(Account& account) {
  if (const auto entry = account_handles_.find(&account); entry != account_handles_.end()) log_out(entry->second);
}

void Link::log_out(LoginHandle handle) {
  if (Account* account = remove_handle(handle)) {
    account->was_revoked = true;
    send_frame({FrameType::kLogout, handle});
  }
}

void Link::receive_logout(LoginHandle handle, LogoutReason reason) {
  Account* account = remove_handle(handle);
  if (account == nullptr) return;
  if (reason == LogoutReason::kRejected) {
    pool_.record_rejection(*account, *node_);
  } else {
    account->was_revoked = account->was_revoked || reason == LogoutReason::kRevoked;
    next_account_id_ = std::min(next_account_id_, account->id);
  }
  if (reason != LogoutReason::kUnverified) log_in_next_account();
}

// A node takes tens of milliseconds to hash a password that fstore did not generate. So each node verifies all logins
// ahead of a failover, one at a time. The handles also tell the router of revocations.
void Link::log_in_next_account() {
  const AccountsById& accounts = pool_.accounts_;
  for (auto entry = accounts.lower_bound(next_account_id_);
       index_ == 0 && unverified_count_ == 0 && entry != accounts.end(); ++entry) {
    next_account_id_ = entry->first + 1;
    if (!entry->second->is_rejected) find_or_add_handle(*entry->second);
  }
}

}  // namespace fstore::router
