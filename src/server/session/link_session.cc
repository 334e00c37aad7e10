#include "server/session/link_session.h"

#include "server/session/authorization.h"
#include "server/session/topology_reply.h"

namespace fstore {
namespace {

// Streams take turns to fill the output up to this size. A small reply skips the turns, up to kMaxOutputBytes.
constexpr size_t kMaxBulkOutputBytes = 128 * kKiB;
constexpr size_t kMaxSmallReplyBytes = 16 * kKiB;
constexpr size_t kMaxOutputBytes = kMiB;
constexpr size_t kMinAnnouncedBytes = kMiB;
// A stream costs a node about as much memory as a connection, but no descriptor.
constexpr size_t kMaxSessionCount = 256 * 1024;
constexpr size_t kMaxHandleCount = 256 * 1024;
constexpr size_t kMaxPendingLoginCount = 4096;
constexpr size_t kMaxHostBytes = 64;
// A stream's turn has no system call of its own.
constexpr size_t kStreamTurnOverheadBytes = kKiB;
constexpr Duration kRevocationInterval = 100ms;
// Lets the router close a drained link first, since unread input would make the node's close a reset.
constexpr Duration kDrainLingerDuration = 500ms;

}  // namespace

LinkSession::Stream::Stream(LinkSession& link_session, StreamId stream_id)
    : link(link_session),
      id(stream_id),
      held_memory(link.worker_.reads.memory),
      session(link.worker_, [this] { link.synchronize_stream(*this); }) {
  link.set_client_host(*this, {});
  session.allow_router_options();
  session.get_client_entry().set_disconnect_handler(
      [&executor = link.worker_.executor, weak_link = std::weak_ptr(link.self_), stream_id](ClientIdentity client) {
        executor.post([weak_link, stream_id, client = std::move(client)] {
          if (const auto self = weak_link.lock()) (*self)->kill_client(stream_id, client);
        });
      });
}

LinkSession::Stream::~Stream() { session.get_client_entry().set_disconnect_handler({}); }

MemoryUsage LinkSession::Stream::get_memory_usage() const {
  MemoryUsage usage = session.get_memory_usage();
  return usage += held_memory.get_usage();
}

LinkSession::LinkSession(SessionWorker& worker, LinkRequest request, Callback on_change)
    : worker_(worker), request_(std::move(request)), on_change_(std::move(on_change)) {
  logins_.emplace(kAnonymousHandle, Login(worker_.context.options.authenticator));
  if (worker_.context.options.authenticator != nullptr) tasks_.spawn(revoke_logins());
}

LinkSession::~LinkSession() {
  worker_.context.info.routers.remove_report(request_.client->get_id());
  if (flush_timer_) worker_.executor.cancel_timer(*flush_timer_);
}

void LinkSession::receive_bytes(std::string_view bytes) {
  const ReadSection section(worker_.reads.reader);
  receive_time_ = worker_.executor.get_time();
  request_.client->record_activity(receive_time_);
  reader_.set_input(bytes);
  while (!is_finished_) {
    const std::optional<Frame> frame = reader_.read_frame();
    if (!frame && !reader_.is_malformed()) break;
    is_finished_ = !frame || !receive_frame(*frame);
  }
  execute_batch();
  schedule_flush();
}

bool LinkSession::can_receive() const { return output_.size() < 2 * kMaxOutputBytes; }

void LinkSession::consume_output(size_t byte_count) {
  output_.erase(0, byte_count);
  if (!ready_streams_.empty() && output_.size() < kMaxBulkOutputBytes) schedule_flush();
}

void LinkSession::set_saturated(bool is_saturated) {
  if (std::exchange(is_saturated_, is_saturated) != is_saturated) {
    send_frame({FrameType::kSaturation, 0, is_saturated ? 1U : 0U});
  }
}

void LinkSession::list_owners(std::vector<SessionOwner*>& owners) const {
  for (const auto& [id, stream] : streams_) owners.push_back(stream.get());
}

void LinkSession::detach_writes() {
  for (const auto& [id, stream] : streams_) stream->session.detach_writes();
  for (const auto& stream : closed_streams_) stream->session.detach_writes();
}

bool LinkSession::receive_frame(const Frame& frame) {
  const auto entry = streams_.find(frame.id);
  // Frames can be on their way for a stream that the node has closed.
  const auto find_stream = [&]() -> Stream* {
    if (entry == streams_.end()) return nullptr;
    Stream& stream = *entry->second;
    if (stream.is_in_batch) execute_batch();
    return stream.is_closed ? nullptr : &stream;
  };
  switch (frame.type) {
    case FrameType::kData:
      if (Stream* stream = find_stream()) return receive_data(*stream, frame.bytes);
      return true;
    case FrameType::kWindow:
      if (Stream* stream = find_stream()) {
        stream->send_credit_bytes += std::min<uint64_t>(frame.number, kMaxWindowBytes);
        synchronize_stream(*stream);
      }
      return true;
    case FrameType::kProgress:
      if (Stream* stream = find_stream()) {
        stream->record_progress(frame.number);
        stream->session.record_transfer();
      }
      return true;
    case FrameType::kOpen:
      if (entry != streams_.end()) return false;
      open_stream(frame.id, StreamBinding::decode(frame));
      return true;
    case FrameType::kRebind:
      if (Stream* stream = find_stream()) {
        // The rest of a request can outlast its refusal.
        const bool is_idle = stream->is_bound && stream->held_input.empty();
        is_idle ? bind_stream(*stream, StreamBinding::decode(frame)) : close_stream(*stream, FrameType::kClose);
      }
      return true;
    case FrameType::kClose:
      if (Stream* stream = find_stream()) close_stream(*stream, std::nullopt);
      return true;
    case FrameType::kShortenWaits:
      if (Stream* stream = find_stream()) stream->session.notice_end_of_input();
      return true;
    case FrameType::kClientHost:
      if (frame.bytes.size() > kMaxHostBytes) return false;
      if (Stream* stream = find_stream()) set_client_host(*stream, frame.bytes);
      return true;
    case FrameType::kLogin:
      if (frame.number > frame.bytes.size() || !logins_.try_emplace(frame.id).second) return false;
      tasks_.spawn(verify_login(frame.id, std::string(frame.bytes.substr(0, frame.number)),
                                std::string(frame.bytes.substr(frame.number, kMaxPasswordBytes + 1))));
      return true;
    case FrameType::kLogout:
      if (frame.id != kAnonymousHandle) logins_.erase(frame.id);
      return true;
    case FrameType::kReport: {
      const std::string address = request_.client->get_identity().address;
      std::string text = fmt::format("host={} {}", split_address(address).first,
                                     frame.bytes.substr(0, RouterReports::kMaxReportBytes));
      worker_.context.info.routers.set_report(request_.client->get_id(), std::move(text), receive_time_);
      return true;
    }
    case FrameType::kPing:
      send_frame({FrameType::kPing});
      return true;
    default:  // A newer router may send further types.
      return true;
  }
}

bool LinkSession::receive_data(Stream& stream, std::string_view bytes) {
  if (!stream.window.try_receive_bytes(bytes.size())) return false;
  if (!stream.is_bound || !stream.held_input.empty() || !stream.session.can_receive()) {
    stream.held_memory.set_byte_count(stream.held_input.append(bytes).size());
    return true;
  }
  if (bytes.empty()) return true;
  stream.passed_bytes += bytes.size();
  stream.record_progress(bytes.size());
  stream.is_in_batch = true;
  Session::Reception reception = stream.session.start_receive(bytes, receive_time_, &batch_);
  reception.turn.work_bytes -= reception.turn.overhead_bytes - kStreamTurnOverheadBytes;
  reception.turn.overhead_bytes = kStreamTurnOverheadBytes;
  receptions_.push_back({&stream, reception});
  if (receptions_.size() == kMaxBatchSize || batch_.is_full()) execute_batch();
  return true;
}

void LinkSession::execute_batch() {
  if (receptions_.empty()) return;
  batch_.look_up_rows(worker_.reads.engine.get_readable_snapshot());
  for (const auto& [stream, reception] : receptions_) {
    stream->session.finish_receive(reception);
    stream->is_in_batch = false;
    synchronize_stream(*stream);
  }
  receptions_.clear();
  batch_.clear();
}

void LinkSession::open_stream(StreamId id, StreamBinding binding) {
  if (is_draining_ || worker_.context.session_count >= kMaxSessionCount) return send_frame({FrameType::kClose, id});
  bind_stream(*streams_.emplace(id, std::make_unique<Stream>(*this, id)).first->second, binding);
}

void LinkSession::bind_stream(Stream& stream, StreamBinding binding) {
  stream.binding = binding;
  stream.window.restart_growth();
  if (stream.has_client_host) set_client_host(stream, {});
  const auto login = logins_.find(binding.handle);
  stream.is_bound = login != logins_.end() && login->second;
  if (login != logins_.end() && !login->second) {
    unbound_streams_.emplace(binding.handle, stream.id);
  } else if (!stream.is_bound || !stream.session.try_rebind(*login->second, binding.protocol, binding.client)) {
    close_stream(stream, FrameType::kClose);
  }
}

// Hosts take turns to have passwords verified. The clients of two routers can have the same address.
void LinkSession::set_client_host(Stream& stream, std::string_view host) {
  stream.has_client_host = !host.empty() && host.find_first_not_of("0123456789abcdef.:") == std::string_view::npos;
  const std::string address = request_.client->get_identity().address;
  stream.session.get_client_entry().set_address(stream.has_client_host ? fmt::format("{}@{}", host, address) : address);
}

void LinkSession::close_stream(Stream& stream, std::optional<FrameType> notice) {
  if (std::exchange(stream.is_closed, true)) return;
  if (notice) send_frame({*notice, stream.id, stream.passed_bytes});
  stream.ready_hook.unlink();
  if (!stream.is_bound) {
    const auto [begin, end] = unbound_streams_.equal_range(stream.binding.handle);
    const auto waiter = std::find_if(begin, end, [&](const auto& entry) { return entry.second == stream.id; });
    if (waiter != end) unbound_streams_.erase(waiter);
  }
  const auto entry = streams_.find(stream.id);
  closed_streams_.push_back(std::move(entry->second));
  streams_.erase(entry);
  schedule_flush();
}

void LinkSession::kill_client(StreamId id, const ClientIdentity& client) {
  if (client.routed_id != 0) send_frame({FrameType::kKill, 0, client.routed_id, client.user});
  const auto entry = streams_.find(id);
  if (entry == streams_.end()) return;
  Stream& stream = *entry->second;
  if (stream.binding.client == client.routed_id && stream.session.get_client_entry().get_identity().user == client.user)
    close_stream(stream, FrameType::kClose);
}

void LinkSession::synchronize_stream(Stream& stream) {
  if (stream.is_closed || stream.is_in_batch || !stream.is_bound) return;
  Session& session = stream.session;
  if (is_draining_ && !session.has_incomplete_request()) session.close_input();
  if (const std::string_view output = session.get_output(); !output.empty()) {
    if (session.get_output_bytes() >= stream.announced_bytes + kMinAnnouncedBytes) {
      stream.announced_bytes = session.get_output_bytes();
      send_frame({FrameType::kReplySize, stream.id, stream.announced_bytes});
    }
    const bool has_room =
        output_.size() < (output.size() <= kMaxSmallReplyBytes ? kMaxOutputBytes : kMaxBulkOutputBytes);
    const std::string_view bytes = output.substr(0, has_room ? std::min(stream.send_credit_bytes, kMaxFrameBytes) : 0);
    if (!bytes.empty()) send_frame({.type = FrameType::kData, .id = stream.id, .bytes = bytes});
    stream.send_credit_bytes -= bytes.size();
    stream.announced_bytes -= std::min(stream.announced_bytes, bytes.size());
    stream.record_progress(bytes.size());
    session.consume_output(bytes.size());
    if (stream.send_credit_bytes == 0) session.record_blocked_send();
  }
  const bool has_output = !session.get_output().empty();
  if (!has_output && session.get_state() != Session::State::kOpen) return close_stream(stream, FrameType::kClose);
  if ((has_output && stream.send_credit_bytes > 0) || (!stream.held_input.empty() && session.can_receive())) {
    schedule_stream(stream);
  }
  const size_t held_bytes = stream.held_input.size() - stream.held_offset;
  if (const size_t increment_bytes = stream.window.take_increment(held_bytes, request_.max_window_bytes)) {
    send_frame({FrameType::kWindow, stream.id, increment_bytes});
  }
}

void LinkSession::pass_held_input(Stream& stream) {
  if (stream.held_input.empty() || !stream.session.can_receive()) return;
  const std::string_view bytes = std::string_view(stream.held_input).substr(stream.held_offset, kReceiveBytes);
  stream.held_offset += bytes.size();
  stream.passed_bytes += bytes.size();
  stream.record_progress(bytes.size());
  stream.session.receive_bytes(bytes);
  if (stream.held_offset < stream.held_input.size() / 2) return;
  stream.held_input.erase(0, std::exchange(stream.held_offset, 0));
  stream.held_input.shrink_to_fit();
  stream.held_memory.set_byte_count(stream.held_input.size());
}

void LinkSession::schedule_stream(Stream& stream) {
  if (!stream.ready_hook.is_linked()) ready_streams_.push_back(stream);
  if (output_.size() < kMaxBulkOutputBytes) schedule_flush();
}

void LinkSession::send_frame(const Frame& frame) {
  append_frame(output_, frame);
  schedule_flush();
}

// The replies of one turn of the loop are sent together.
void LinkSession::schedule_flush() {
  if (!flush_timer_) flush_timer_ = worker_.executor.start_timer(kDistantPast, [this] { flush_output(); });
}

void LinkSession::flush_output() {
  for (size_t count = 0; !ready_streams_.empty() && output_.size() < kMaxBulkOutputBytes && count < kMaxBatchSize;
       ++count) {
    Stream& stream = ready_streams_.front();
    ready_streams_.pop_front();
    pass_held_input(stream);
    synchronize_stream(stream);
  }
  for (const auto& stream : closed_streams_) stream->session.detach_writes();
  closed_streams_.clear();
  on_change_();
  flush_timer_.reset();
  if (ready_streams_.empty() || output_.size() >= kMaxBulkOutputBytes) return;
  // The loop polls its descriptors before a timer with the current time.
  flush_timer_ = worker_.executor.start_timer(worker_.executor.get_time(), [this] { flush_output(); });
}

Task<> LinkSession::verify_login(LoginHandle handle, std::string name, std::string password) {
  Authenticator* authenticator = worker_.context.options.authenticator;
  Result<UserPointer> user;
  if (logins_.size() > kMaxHandleCount || tasks_.get_task_count() > kMaxPendingLoginCount) {
    user = make_error(ErrorCode::kUnavailable, "too many logins");
  } else if (authenticator != nullptr) {
    const std::string address = request_.client->get_identity().address;
    user = co_await authenticator->authenticate_user(split_address(address).first, name, password);
  }
  const bool is_rejected = has_error_code(user, ErrorCode::kPermissionDenied);
  if (const auto entry = logins_.find(handle); entry != logins_.end() && user) {
    entry->second.emplace(authenticator);
    if (*user) entry->second->set_user(std::move(*user));
    send_frame({FrameType::kAccept, handle});
  } else {
    logins_.erase(handle);
    if (is_rejected) worker_.counters.failed_logins.increment();
    const LogoutReason reason = is_rejected ? LogoutReason::kRejected : LogoutReason::kUnverified;
    send_frame({FrameType::kLogout, handle, fmt::underlying(reason)});
  }
  while (const auto waiter = unbound_streams_.extract(handle)) {
    Stream& stream = *streams_.at(waiter.mapped());
    is_rejected ? close_stream(stream, FrameType::kRefuse) : bind_stream(stream, stream.binding);
    synchronize_stream(stream);
  }
}

// Sessions enforce a change at once. This tells the router, and ends the link if its own user may no longer have one.
Task<> LinkSession::revoke_logins() {
  const Authenticator& authenticator = *worker_.context.options.authenticator;
  Login link_login = request_.client->get_login().value_or(Login(&authenticator));
  for (uint64_t generation = 0;;) {
    co_await sleep_for(kRevocationInterval);
    if (const uint64_t current = authenticator.get_generation(); std::exchange(generation, current) == current)
      continue;
    link_login.refresh_user();
    if (!may_open_link(link_login.get_permissions())) {
      // The writes in flight get their replies, as after a change of a router's password.
      drain();
      co_await sleep_for(worker_.context.options.write_timeout);
      is_finished_ = true;
      co_return schedule_flush();
    }
    erase_if(logins_, [this](auto& entry) {
      std::optional<Login>& login = entry.second;
      const bool is_revoked = login && login->refresh_user() && !login->is_authenticated();
      if (is_revoked) send_frame({FrameType::kLogout, entry.first, fmt::underlying(LogoutReason::kRevoked)});
      return is_revoked;
    });
  }
}

void LinkSession::drain() {
  if (std::exchange(is_draining_, true)) return;
  send_frame({FrameType::kDrain});
  std::vector<SessionOwner*> owners;
  list_owners(owners);
  for (SessionOwner* owner : owners) synchronize_stream(static_cast<Stream&>(*owner));
  tasks_.spawn(finish_drain());
}

Task<> LinkSession::finish_drain() {
  do {
    co_await sleep_for(kDrainLingerDuration);
  } while (!streams_.empty() || !output_.empty());
  co_await sleep_for(kDrainLingerDuration);
  is_finished_ = true;
  schedule_flush();
}

}  // namespace fstore
