#include "cache/peer/peer_pool.h"

#include <algorithm>

#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// After this time without a reply, a read asks the next source whatever the budget of hedges; without a next one, it
// waits as long again and then uses the store. The store could not serve all reads, so this is well above its latency.
constexpr Duration kClientAttemptTimeout = 100ms;
constexpr Duration kBackgroundAttemptTimeout = 500ms;
constexpr Duration kMinClientHedgeDelay = 500us;
constexpr Duration kMinBackgroundHedgeDelay = 20ms;
// A source is avoided while its latency exceeds this multiple of the best one's, plus the margin.
constexpr int kSlowFactor = 3;
constexpr Duration kSlowMargin = 200us;
// Of one long range.
constexpr size_t kMaxPendingChunkCount = 4;
constexpr Duration kChunkSilenceTimeout = 2s;

// Returns false, after telling the peer, if a page fails verification.
bool decode_reply(PeerLink& link, const PageRun& run, std::string_view bytes, Priority priority) {
  if (run.decode_pages(bytes, run.get_range().offset, priority)) {
    record_rare_branch("page read from a peer");
    return true;
  }
  link.report_damage((*std::ranges::find_if(run.pages, [](const PageRead* read) { return !read->page; }))->reference);
  return false;
}

}  // namespace

PeerPool::PeerPool(PeerEnvironment environment, const PlacementHolder& placement, Executor& executor, ChannelKind kind,
                   bool is_hedging_enabled)
    : environment_(std::move(environment)),
      placement_holder_(placement),
      executor_(executor),
      kind_(kind),
      is_hedging_enabled_(is_hedging_enabled),
      attempt_timeout_(kind == ChannelKind::kClientReads ? kClientAttemptTimeout : kBackgroundAttemptTimeout),
      hedging_(kind == ChannelKind::kClientReads ? kMinClientHedgeDelay : kMinBackgroundHedgeDelay) {}

void PeerPool::start(bool connects_in_advance) {
  executor_.post([this, connects_in_advance] { tasks_.spawn(follow_placement(connects_in_advance)); });
}

Task<> PeerPool::follow_placement(bool connects_in_advance) {
  Signal& changed = placement_holder_.get_change_signal();
  while (true) {
    const uint64_t generation = changed.get_generation();
    const Placement& placement = *placement_.get_placement();
    boost::unordered::erase_if(links_, [&](const auto& entry) {
      const bool has_left = placement.find_member(entry.first) == nullptr;
      if (has_left) entry.second->close();
      return has_left;
    });
    for (const Member& member : placement.get_members()) {
      if (connects_in_advance && member.id != placement.get_own_id()) get_link(member);
    }
    co_await changed.wait_for_change(generation);
  }
}

const std::shared_ptr<PeerLink>& PeerPool::get_link(const Member& member) {
  std::shared_ptr<PeerLink>& link = links_[member.id];
  if (link && (link->get_address() == member.address || member.address.empty())) return link;
  if (link) link->close();
  return link = std::make_shared<PeerLink>(environment_, kind_, member, counters_);
}

PeerPool::Sources PeerPool::list_sources(PackId pack) {
  Sources sources;
  for (const Member* member : placement_.get_placement()->list_sources(pack)) {
    sources.push_back({get_link(*member), member->is_filled});
  }
  return sources;
}

PeerPool::Source* PeerPool::select_source(Sources& sources, const PageRun& run, TimePoint now) {
  const auto is_available = [](const Source& source) { return !source.was_asked && source.link->is_connected(); };
  Duration latency_limit = 2 * attempt_timeout_;
  for (const Source& source : sources) {
    if (!is_available(source) || !source.is_filled || !source.link->is_delivering()) continue;
    latency_limit = std::min(latency_limit, kSlowFactor * source.link->estimate_latency(now) + kSlowMargin);
  }
  boost::container::small_vector<Source*, Placement::kMaxSourceCount> filled;
  Source* first_unfilled = nullptr;
  for (Source& source : sources) {
    if (!is_available(source)) continue;
    if (source.link->estimate_latency(now) > latency_limit) {
      source.link->send_probe(run.get_pack(), run.get_range(), now);
    } else if (source.is_filled) {
      filled.push_back(&source);
    } else if (first_unfilled == nullptr) {
      first_unfilled = &source;
    }
  }
  // In rotation, so that a hot pack loads all its copies.
  return filled.empty() ? first_unfilled : filled[next_source_index_++ % filled.size()];
}

Task<> PeerPool::read_run(PageRun run, const RequestContext& request) {
  if (run.get_range().length > kMaxPeerRangeBytes) co_return co_await read_large_run(run, request);
  Sources sources = list_sources(run.get_pack());
  TimePoint now = executor_.get_time();
  if (std::ranges::none_of(sources, [](const Source& source) { return source.link->is_connected(); })) {
    const TimePoint deadline = std::min(request.deadline, now + attempt_timeout_);
    for (const Source& source : sources) {
      co_await source.link->wait_for_first_attempt(deadline);
      if (source.link->is_connected()) break;
    }
    now = executor_.get_time();
  }

  const auto replies = std::make_shared<PeerReplies>();
  size_t pending_count = 0;
  TimePoint attempt_time = now;
  const auto ask_source = [&](Source& source) {
    source.was_asked = true;
    source.link->send_request(run.get_pack(), run.get_range(), replies, static_cast<uint64_t>(&source - sources.data()),
                              now);
    ++pending_count;
    attempt_time = now;
  };
  // Checks are counted, so that a pause of this process is no timeout.
  for (size_t timeout_count = 0; now < request.deadline;) {
    const Duration hedge_delay =
        is_hedging_enabled_ ? hedging_.get_delay().value_or(attempt_timeout_) : attempt_timeout_;
    const bool has_timed_out = now - attempt_time >= attempt_timeout_;
    if (pending_count == 0 || has_timed_out || now - attempt_time >= hedge_delay) {
      Source* source = select_source(sources, run, now);
      if (source != nullptr && (pending_count == 0 || has_timed_out || hedging_.try_acquire_hedge())) {
        if (pending_count > 0) ++counters_.hedge_count;
        ask_source(*source);
      } else if (pending_count == 0) {
        co_return;
      } else if (has_timed_out && ++timeout_count == 2) {
        record_rare_branch("peers timed out");
        ++counters_.error_count;
        co_return;
      }
    }
    // The intervals double while a hedge is not possible.
    const Duration elapsed = now - attempt_time;
    const Duration remaining = elapsed < attempt_timeout_ ? attempt_timeout_ - elapsed : attempt_timeout_;
    co_await replies->arrived.wait(
        std::min(request.deadline, now + std::min(std::max(hedge_delay, elapsed), remaining)));
    for (const PeerReplies::Reply& reply : replies->replies) {
      --pending_count;
      if (reply.outcome != PeerOutcome::kData) continue;
      if (!decode_reply(*sources[reply.tag].link, run, reply.bytes, request.priority)) continue;
      hedging_.record_latency(reply.latency);
      co_return;
    }
    replies->replies.clear();
    now = executor_.get_time();
  }
}

// Not hedged: that would double a long transfer.
Task<> PeerPool::read_large_run(PageRun run, const RequestContext& request) {
  const Sources sources = list_sources(run.get_pack());
  for (const Source& source : sources) {
    if (source.link->get_silence(executor_.get_time()) >= attempt_timeout_) continue;
    const Result<SharedBytes> bytes =
        co_await read_chunks(source.link, run.get_pack(), run.get_range(), request.deadline);
    if (bytes && decode_reply(*source.link, run, **bytes, request.priority)) co_return;
  }
}

Task<Result<SharedBytes>> PeerPool::read_range(Member member, PackId pack, ByteRange range, TimePoint deadline) {
  // The caller's placement may be older, and must not replace or revive a link.
  const Member* current = placement_.get_placement()->find_member(member.id);
  if (current == nullptr) co_return make_error(ErrorCode::kUnavailable, "{} is no longer a member", member.address);
  co_return co_await read_chunks(get_link(*current), pack, range, deadline);
}

Task<Result<SharedBytes>> PeerPool::read_chunks(std::shared_ptr<PeerLink> link, PackId pack, ByteRange range,
                                                TimePoint deadline) {
  co_await link->wait_for_first_attempt(std::min(deadline, executor_.get_time() + attempt_timeout_));
  const auto replies = std::make_shared<PeerReplies>();
  const size_t chunk_count = std::max<size_t>((range.length + kMaxPeerRangeBytes - 1) / kMaxPeerRangeBytes, 1);
  std::string bytes;
  for (size_t sent_count = 0, received_count = 0; received_count < chunk_count;) {
    const TimePoint now = executor_.get_time();
    if (!link->is_connected() || now >= deadline || link->get_silence(now) >= kChunkSilenceTimeout) {
      co_return make_error(ErrorCode::kUnavailable, "the peer at {} does not answer", link->get_address());
    }
    for (; sent_count < std::min(chunk_count, received_count + kMaxPendingChunkCount); ++sent_count) {
      const uint64_t offset = sent_count * kMaxPeerRangeBytes;
      link->send_request(pack, {range.offset + offset, std::min(range.length - offset, kMaxPeerRangeBytes)}, replies,
                         offset, now);
    }
    co_await replies->arrived.wait(std::min(deadline, now + kChunkSilenceTimeout - link->get_silence(now)));
    for (const PeerReplies::Reply& reply : replies->replies) {
      if (reply.outcome != PeerOutcome::kData) {
        co_return make_error(reply.outcome == PeerOutcome::kAbsent ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                             "the peer at {} did not deliver pack {:x}", link->get_address(), pack);
      }
      bytes.resize(range.length);
      reply.bytes.copy(bytes.data() + reply.tag, reply.bytes.size());
      ++received_count;
    }
    replies->replies.clear();
  }
  co_return share_bytes(std::move(bytes));
}

}  // namespace fstore
