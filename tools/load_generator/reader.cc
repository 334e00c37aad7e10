#include "tools/load_generator/reader.h"

#include <cmath>
#include <deque>
#include <numbers>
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
  const auto draw_table = [&] { return options.reads_one_table ? 0 : Dataset::draw_table(random, merchant); };
  const auto draw_row = [&] { return dataset.draw_read_row(random, draw_table(), elapsed); };

  const double percent = random.draw_fraction() * 100;
  const double list_percent = is_roaming ? kRoamingListPercent : options.list_percent;
  if (percent < options.scan_percent) {
    read.table = draw_table();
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

  if (read.traffic == Traffic::kNewConnection) return;
  // The multiples of the golden ratio are spread evenly over any range of sessions.
  const double option_percent =
      100 * (options.has_options_by_session ? std::fmod(read.session * std::numbers::phi, 1) : random.draw_fraction());
  const double latest_percent = is_roaming ? kRoamingLatestPercent : options.latest_percent;
  if (option_percent < latest_percent) {
    read.is_latest = true;
  } else if (option_percent < latest_percent + options.max_staleness_percent * (1 - latest_percent / 100)) {
    read.max_staleness_ms = options.max_staleness_ms;
  }
}

// A sequence of reads whose positions must not decrease. On a new connection, sessions with odd ids pass AFTER and
// the others rely on the server's default.
//
// With Traffic::kNewConnection, each read opens a connection, waits for its login, has no option and closes it.
class Session final : public Channel {
 public:
  Session(ReaderState& state, const ReadStream& stream)
      : Channel(state.poller, state.context.protocol.get()),
        state_(state),
        id_(state.context.next_session_id++),
        traffic_(stream.traffic),
        node_(stream.node) {
    if (traffic_ != Traffic::kNewConnection) connect_to_node(BootClock::now());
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
    if (!has_answer_ && id_ % 2 == 1 && traffic_ != Traffic::kNewConnection) read.after = position_;
    is_waiting_for_login_ = traffic_ == Traffic::kNewConnection && is_handshake_pending();
    if (!is_waiting_for_login_) state_.context.protocol->append_read(get_output(), read);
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
    if (pending_reads_.empty() || is_waiting_for_login_) return false;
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
    if (is_waiting_for_login_ && !is_handshake_pending()) {
      is_waiting_for_login_ = false;
      state_.context.protocol->append_read(get_output(), pending_reads_.front());
      flush_output();
    } else if (traffic_ == Traffic::kNewConnection && pending_reads_.empty()) {
      reset_connection();
    }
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
  bool has_answer_ = false;            // On the current connection.
  bool is_waiting_for_login_ = false;  // The one pending read is not sent yet.
  std::deque<Read> pending_reads_;
};

// Gives the arrivals of one stream to its sessions round-robin.
struct SessionGroup {
  ReadStream stream;
  ArrivalProcess arrivals;
  std::deque<Session> sessions;
  size_t next_session_index = 0;

  void send_next_read(ReaderState& state) {
    const Options& options = state.context.options;
    const TimePoint intended_time = arrivals.take_arrival(state.random);
    // Dropping arrivals at random gives the Poisson process of a lower rate.
    const Duration elapsed = intended_time - state.context.schedule.start_time;
    double rate_divisor = options.is_after_step(elapsed) ? 1 : options.step_factor;
    if (stream.traffic == Traffic::kShop && !options.is_in_surge(elapsed)) rate_divisor *= options.surge_factor;
    if (rate_divisor > 1 && !state.random.draw_with_percent(100 / rate_divisor)) return;
    Session& session = sessions[next_session_index];
    next_session_index = (next_session_index + 1) % sessions.size();
    const bool needs_new_session = stream.traffic == Traffic::kNewConnection && session.is_open();
    (needs_new_session ? sessions.emplace_back(state, stream) : session).send_read(intended_time);
  }
};

}  // namespace

std::vector<std::vector<ReadStream>> assign_read_streams(const Options& options) {
  std::vector<std::vector<ReadStream>> all_threads;
  const uint32_t node_count = options.get_node_count() - options.get_first_read_node();
  const uint32_t part_count = options.thread_count / std::gcd(options.thread_count, node_count);
  const auto add_streams = [&](Traffic traffic, uint32_t session_count, double rate) {
    std::vector<std::vector<ReadStream>> threads(options.thread_count);
    size_t stream_index = 0;
    for (uint32_t node = options.get_first_read_node(); node < options.get_node_count(); ++node) {
      for (uint32_t part = 0; part < std::min(part_count, session_count); ++part) {
        const uint32_t count = (session_count + part_count - 1 - part) / part_count;
        threads[stream_index++ % threads.size()].push_back({traffic, node, count, rate * count / session_count});
      }
    }
    std::ranges::copy_if(threads, std::back_inserter(all_threads),
                         [](const auto& streams) { return !streams.empty(); });
  };
  add_streams(Traffic::kShop, options.session_count,
              options.is_closed_loop() ? 0 : options.read_rate * options.surge_factor);
  // Each kind of traffic gets its own threads, so that a burst or a TLS handshake does not delay the other reads.
  if (options.connection_rate > 0) add_streams(Traffic::kNewConnection, part_count, options.connection_rate);
  if (options.burst_read_factor > 0) {
    add_streams(Traffic::kBurst, (options.session_count + 4) / 5, options.read_rate * options.burst_read_factor);
  }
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
    groups.push_back({stream, ArrivalProcess(stream.rate, start_time, state.random)});
    for (uint32_t index = 0; index < stream.session_count; ++index) groups.back().sessions.emplace_back(state, stream);
  }

  // The threads that open connections share their CPUs.
  const Duration spin_time =
      streams.front().traffic == Traffic::kNewConnection ? Duration() : context.options.spin_time;
  TimePoint batch_time = schedule.start_time;
  TimePoint timeout_check_time = schedule.start_time;
  while (true) {
    const TimePoint now = BootClock::now();
    const TimePoint end_time = schedule.end_time;
    TimePoint next_send_time = kNoDeadline;
    for (SessionGroup& group : groups) {
      // One read per group and poll: a generator that has fallen behind must still receive.
      if (group.arrivals.get_next_time() < std::min(now, end_time)) group.send_next_read(state);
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
    state.poller.poll_channels(std::min(next_send_time - spin_time, batch_time));
  }
  state.publish_batch();
}

}  // namespace fstore::bench
