#include "tools/load_generator/reader.h"

#include <deque>
#include <numeric>

#include "tools/load_generator/channel.h"

namespace fstore::bench {
namespace {

using history::Outcome;
using history::Read;
using history::ReadKind;
using history::Traffic;

constexpr size_t kMaxPendingReadCount = 4096;  // Per session.
constexpr size_t kMaxBatchSize = 256;
constexpr Duration kBatchInterval = 5ms;
constexpr Duration kTimeoutCheckInterval = 100ms;
constexpr Duration kRoamingInterval = 500ms;
constexpr double kRoamingSessionRate = 20;
constexpr double kRoamingListPercent = 25;
constexpr double kRoamingLatestPercent = 10;
constexpr uint32_t kListTableCount = 100;

// The state that the sessions of one thread share.
struct ReaderState {
  Context& context;
  Random random;
  Poller poller;
  EventBatch batch;
  size_t pending_read_count = 0;

  void publish_batch() {
    if (batch.empty()) return;
    context.events.push_batch(std::exchange(batch, {}));
    batch.reserve(kMaxBatchSize);
  }

  void record_read(Read&& read) {
    batch.emplace_back(std::move(read));
    if (batch.size() >= kMaxBatchSize) publish_batch();
  }
};

void draw_read(const Context& context, Random& random, Read& read) {
  const Options& options = context.options;
  const Dataset& dataset = context.dataset;
  const bool is_roaming = read.traffic == Traffic::kRoaming;
  const Duration elapsed = read.intended_time - context.schedule.start_time;
  const uint32_t merchant = dataset.draw_merchant(random, elapsed, read.traffic);
  const auto draw_row = [&] { return dataset.draw_read_row(random, merchant, elapsed); };

  const double percent = random.draw_fraction() * 100;
  const double list_percent = is_roaming ? kRoamingListPercent : options.list_percent;
  if (percent < options.scan_percent) {
    read.table = Dataset::draw_table(random, merchant);
    read.limit = options.scan_row_count;
    read.kind = random.draw_with_percent(options.recent_read_percent) ? ReadKind::kReverseScan : ReadKind::kScan;
    if (read.kind == ReadKind::kScan) {
      const uint32_t last_start = std::max(dataset.get_row_count(read.table), read.limit) - read.limit;
      read.from_key = std::min<KeyNumber>(dataset.draw_popular_key(random, read.table, elapsed), last_start);
    }
  } else if (percent < options.scan_percent + options.multi_get_percent) {
    read.kind = ReadKind::kMultiGet;
    read.rows.resize(options.multi_get_key_count);
    std::ranges::generate(read.rows, draw_row);
  } else if (percent < options.scan_percent + options.multi_get_percent + list_percent) {
    read.kind = ReadKind::kListTables;
    read.table = merchant * kTablesPerMerchant;
    read.limit = kListTableCount;
  } else {
    read.rows.push_back(draw_row());
  }

  if (random.draw_with_percent(is_roaming ? kRoamingLatestPercent : options.latest_percent)) {
    read.is_latest = true;
  } else if (random.draw_with_percent(options.max_staleness_percent)) {
    read.max_staleness_ms = options.max_staleness_ms;
  }
}

// A sequence of reads whose positions must not decrease. On a new connection, sessions with odd ids pass AFTER and
// the others rely on the server's default.
class Session final : public Channel {
 public:
  Session(ReaderState& state, const ReadStream& stream)
      : Channel(state.poller, state.context.protocol.get()),
        state_(state),
        id_(state.context.next_session_id++),
        traffic_(stream.traffic),
        node_(stream.node) {
    connect_to_node(BootClock::now());
  }

  void send_read(TimePoint intended_time) {
    append_read(intended_time, BootClock::now());
    if (is_open()) flush_output();
  }

  // Fails a connection whose oldest read has timed out, and restarts a closed loop after a failure.
  void check_progress(TimePoint now) {
    if (!pending_reads_.empty() && now - pending_reads_.front().send_time > state_.context.options.read_timeout) {
      fail_connection(Outcome::kTimeout);
    }
    fill_pipeline();
  }

 private:
  bool connect_to_node(TimePoint now) {
    if (is_open()) return true;
    has_answer_ = false;
    if (traffic_ == Traffic::kRoaming) {
      node_ = static_cast<uint32_t>(state_.random.draw_below(state_.context.options.get_node_count()));
      return open_connection(state_.context.node_addresses[node_], ChannelRole::kReader, now);
    }
    return open_connection(state_.context.get_routed_address(node_, id_), ChannelRole::kReader, now);
  }

  void append_read(TimePoint intended_time, TimePoint now) {
    const bool can_send = connect_to_node(now) && pending_reads_.size() < kMaxPendingReadCount;
    Read read{.traffic = traffic_, .node = node_, .session = id_, .intended_time = intended_time, .send_time = now};
    draw_read(state_.context, state_.random, read);
    if (!can_send) {
      read.outcome = Outcome::kNotSent;
      read.receive_time = now;
      state_.record_read(std::move(read));
      return;
    }
    if (!has_answer_ && id_ % 2 == 1) read.after = position_;
    state_.context.protocol->append_read(get_output(), read);
    pending_reads_.push_back(std::move(read));
    ++state_.pending_read_count;
  }

  void fill_pipeline() {
    const uint32_t depth = state_.context.options.pipeline_depth;
    if (traffic_ != Traffic::kShop || depth == 0 || !pending_reads_.empty()) return;
    const TimePoint now = BootClock::now();
    if (now < state_.context.schedule.start_time || now >= state_.context.schedule.end_time.load()) return;
    for (uint32_t index = 0; index < depth; ++index) append_read(now, now);
    if (is_open()) flush_output();
  }

  void complete_read(TimePoint receive_time) {
    pending_reads_.front().receive_time = receive_time;
    state_.record_read(std::move(pending_reads_.front()));
    pending_reads_.pop_front();
    --state_.pending_read_count;
  }

  bool handle_reply(client::Reply reply, TimePoint receive_time) override {
    if (pending_reads_.empty()) return false;
    Read& read = pending_reads_.front();
    state_.context.protocol->decode_read_reply(reply, read);
    if (history::has_position(read.outcome)) {
      if (!std::exchange(has_answer_, true)) read.connect_time = get_connect_time();
      position_ = std::max(position_, read.position);
      // Without a writer in this process, only the replies reveal the newest rows.
      const Options& options = state_.context.options;
      if (options.has_null_target && !options.history_path.empty() && read.kind == ReadKind::kReverseScan &&
          !read.rows.empty()) {
        state_.context.dataset.set_row_count(read.table, static_cast<uint32_t>(read.rows.front().key + 1));
      }
    }
    complete_read(receive_time);
    return true;
  }

  void finish_replies() override {
    fill_pipeline();
    if (traffic_ != Traffic::kRoaming || !pending_reads_.empty()) return;
    const TimePoint now = BootClock::now();
    if (now - get_connect_time() < kRoamingInterval || now >= state_.context.schedule.end_time.load()) return;
    // Moving directly after a reply leaves the next node the least time to catch up.
    close_connection();
    send_read(now);
  }

  void handle_failure(Outcome outcome) override {
    const TimePoint now = BootClock::now();
    if (outcome == Outcome::kMalformed && pending_reads_.empty()) {
      state_.record_read({.outcome = outcome,
                          .traffic = traffic_,
                          .node = node_,
                          .session = id_,
                          .intended_time = now,
                          .send_time = now,
                          .receive_time = now,
                          .rows = {history::Row{}}});
    }
    while (!pending_reads_.empty()) {
      pending_reads_.front().outcome = outcome;
      complete_read(now);
    }
  }

  ReaderState& state_;
  uint32_t id_;
  Traffic traffic_;
  uint32_t node_;
  history::Position position_ = 0;
  bool has_answer_ = false;  // On the current connection.
  std::deque<Read> pending_reads_;
};

// Gives the arrivals of one stream to its sessions round-robin.
struct SessionGroup {
  ArrivalProcess arrivals;
  std::deque<Session> sessions;
  size_t next_session_index = 0;
};

}  // namespace

std::vector<std::vector<ReadStream>> assign_read_streams(const Options& options) {
  std::vector<std::vector<ReadStream>> threads(options.thread_count);
  const uint32_t node_count = options.get_node_count() - options.get_first_read_node();
  const uint32_t part_count = options.thread_count / std::gcd(options.thread_count, node_count);
  size_t stream_index = 0;
  const auto add_streams = [&](Traffic traffic, uint32_t session_count, double rate) {
    for (uint32_t node = options.get_first_read_node(); node < options.get_node_count(); ++node) {
      for (uint32_t part = 0; part < std::min(part_count, session_count); ++part) {
        const uint32_t count = (session_count + part_count - 1 - part) / part_count;
        threads[stream_index++ % threads.size()].push_back({traffic, node, count, rate * count / session_count});
      }
    }
  };
  add_streams(Traffic::kShop, options.session_count, options.is_closed_loop() ? 0 : options.read_rate);
  std::erase_if(threads, [](const auto& streams) { return streams.empty(); });

  // Burst and roaming traffic get their own threads, so that generating them does not delay the measured reads.
  std::vector<std::vector<ReadStream>> all_threads = std::exchange(threads, decltype(threads)(options.thread_count));
  if (options.burst_read_factor > 0) {
    add_streams(Traffic::kBurst, (options.session_count + 4) / 5, options.read_rate * options.burst_read_factor);
  }
  std::ranges::copy_if(threads, std::back_inserter(all_threads), [](const auto& streams) { return !streams.empty(); });
  if (const uint32_t count = options.roaming_session_count; count > 0) {
    all_threads.push_back({{Traffic::kRoaming, 0, count, kRoamingSessionRate * count}});
  }
  return all_threads;
}

void run_reader(Context& context, const std::vector<ReadStream>& streams, Random random) {
  const Schedule& schedule = context.schedule;
  ReaderState state{context, random};
  std::deque<SessionGroup> groups;
  for (const ReadStream& stream : streams) {
    const TimePoint start_time = stream.traffic == Traffic::kBurst
                                     ? schedule.measurement_start_time + context.options.burst_delay
                                     : schedule.start_time;
    groups.push_back({ArrivalProcess(stream.rate, start_time, state.random)});
    for (uint32_t index = 0; index < stream.session_count; ++index) groups.back().sessions.emplace_back(state, stream);
  }

  TimePoint batch_time = schedule.start_time;
  TimePoint timeout_check_time = schedule.start_time;
  while (true) {
    const TimePoint now = BootClock::now();
    const TimePoint end_time = schedule.end_time;
    TimePoint next_send_time = kNoDeadline;
    for (SessionGroup& group : groups) {
      // One read per group and poll: a generator that has fallen behind must still receive.
      if (group.arrivals.get_next_time() < std::min(now, end_time)) {
        Session& session = group.sessions[group.next_session_index++ % group.sessions.size()];
        session.send_read(group.arrivals.take_arrival(state.random));
      }
      next_send_time = std::min(next_send_time, group.arrivals.get_next_time());
    }
    if (next_send_time >= end_time) {
      if (now >= end_time && state.pending_read_count == 0) break;
      next_send_time = kNoDeadline;
    }
    if (now >= batch_time) {
      state.publish_batch();
      batch_time = now + kBatchInterval;
    }
    if (now >= timeout_check_time) {
      for (SessionGroup& group : groups) {
        for (Session& session : group.sessions) session.check_progress(now);
      }
      timeout_check_time = now + kTimeoutCheckInterval;
    }
    state.poller.poll_channels(std::min(next_send_time - context.options.spin_time, batch_time));
  }
  state.publish_batch();
}

}  // namespace fstore::bench
