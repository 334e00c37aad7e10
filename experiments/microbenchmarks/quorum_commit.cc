// Commit latency of the quorum log by itself: three log nodes in this process, on loopback sockets and real files, and
// one open-loop writer. The roofline is one round trip to them plus one write with fdatasync on the idle device.
#include <fcntl.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <filesystem>

#include "quorum/client/generation_lifecycle.h"
#include "quorum/client/generation_probe.h"
#include "quorum/client/generation_writer.h"
#include "quorum/client/tail_recovery.h"
#include "quorum/process/log_node_process.h"
#include "server/connection/socket_transport.h"

namespace fstore::quorum {
namespace {

struct Options {
  std::string directory;
  std::vector<uint64_t> rates = {100, 10'000, 50'000};
  double seconds = 10;
  size_t row_bytes = 550;
  uint64_t max_uncommitted_batches = 1;
  bool uses_polling = true;
};

TimePoint get_deadline() { return get_current_time() + 60s; }

void print_latencies(std::string_view name, std::vector<Duration> latencies) {
  std::ranges::sort(latencies);
  fmt::print("{:<40} median {:>5} us, p99 {:>6} us, max {:>6} us\n", name, latencies[latencies.size() / 2] / 1us,
             latencies[latencies.size() * 99 / 100] / 1us, latencies.back() / 1us);
}

// Three threads show what it costs that the log nodes share one device.
void measure_syncs(const Options& options, size_t thread_count) {
  constexpr size_t kBlockCount = 64;
  std::vector<std::vector<Duration>> latencies(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      const std::string path = fmt::format("{}/roofline-{}", options.directory, index);
      const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
      (void)fcntl(file.get(), F_SETFL, O_DIRECT);
      alignas(kBlockBytes) const std::array<char, kBlockBytes> block{1};
      for (size_t count = 0; count <= kBlockCount + static_cast<size_t>(options.seconds * 300); ++count) {
        const TimePoint start_time = BootClock::now();
        const auto offset = static_cast<off_t>(count % kBlockCount * kBlockBytes);
        FSTORE_CHECK(pwrite(file.get(), block.data(), block.size(), offset) > 0 && fdatasync(file.get()) == 0);
        if (count >= kBlockCount) latencies[index].push_back(BootClock::now() - start_time);
      }
    });
  }
  threads.clear();
  print_latencies(fmt::format("write and fdatasync, {} at a time", thread_count), latencies[0]);
}

// Collects the rows that are due into one batch whenever fewer than `max_uncommitted_batches` are in flight.
class OpenLoopWriter {
 public:
  OpenLoopWriter(const Options& options, Transport& transport, MemberLinks& links, GenerationMembers members)
      : options_(options),
        links_(links),
        members_(std::move(members)),
        writer_(transport, members_, [this] { record_commits(); }) {}

  Task<> write_rows(uint64_t rate) {
    interval_ = Duration(1s) / rate;
    start_time_ = get_current_time();
    TaskGroup trims;
    for (const std::string& address : members_.addresses) trims.spawn(trim_every_second(address));
    const auto row_count = static_cast<uint64_t>(options_.seconds * static_cast<double>(rate)) + 1;
    for (uint64_t sent_count = 0; latencies_.size() < row_count;) {
      const uint64_t due_count = std::min<uint64_t>(row_count, (get_current_time() - start_time_) / interval_ + 1);
      if (sent_count == row_count || batch_ends_.size() >= options_.max_uncommitted_batches) {
        co_await committed_.wait();
      } else if (due_count == sent_count) {
        co_await sleep_until(start_time_ + interval_ * sent_count);
      } else {
        last_batch_ =
            share_bytes(std::string((due_count - sent_count) * options_.row_bytes, static_cast<char>(due_count)));
        writer_.append_batch(last_batch_, 0);
        batch_ends_.push_back(sent_count = due_count);
      }
    }
    trims.cancel_all();
    TailRecovery recovery(links_, members_);
    const auto tail = co_await recovery.read_tail(writer_.get_committed_count() - 1, 10s);
    FSTORE_CHECK(tail && *tail == std::vector{*last_batch_});
    print_latencies(fmt::format("commit of {} rows/s in {:.0f} batches/s", rate,
                                static_cast<double>(writer_.get_committed_count()) / options_.seconds),
                    latencies_);
  }

 private:
  void record_commits() {
    for (; batch_ends_.size() > writer_.get_appended_count() - writer_.get_committed_count(); batch_ends_.pop_front()) {
      const Duration elapsed_time = get_current_time() - start_time_;
      while (latencies_.size() < batch_ends_.front())
        latencies_.emplace_back(elapsed_time - interval_ * latencies_.size());
    }
    committed_.notify_all();
  }

  Task<> trim_every_second(std::string address) {
    while (true) {
      co_await sleep_for(1s);
      const Trim request{members_.id.bind_to_member(address),
                         std::max<BatchIndex>(writer_.get_committed_count(), 1) - 1};
      const Result<StateReply> reply = co_await links_.get_link(address).send_request(request, get_deadline());
      FSTORE_CHECK(reply);
    }
  }

  const Options& options_;
  MemberLinks& links_;
  const GenerationMembers members_;
  Duration interval_{};
  TimePoint start_time_;
  std::deque<uint64_t> batch_ends_;  // The row count up to each uncommitted batch.
  SharedBytes last_batch_;
  std::vector<Duration> latencies_;
  Signal committed_;
  GenerationWriter writer_;
};

Task<> run_writers(const Options& options, std::vector<MemberProcess> processes, EventLoop& loop) {
  SocketTransport transport;
  MemberLinks links(transport);
  for (Term term = 1; term <= options.rates.size(); ++term) {
    const GenerationMembers members = (co_await create_generation(links, {1, term}, processes, get_deadline())).value();
    std::vector<Duration> latencies;
    while (term == 1 && static_cast<double>(latencies.size()) <= options.seconds * 300) {
      const TimePoint start_time = get_current_time();
      const auto status = co_await confirm_generation_is_open(links, members, get_deadline());
      FSTORE_CHECK(status);
      latencies.push_back(get_current_time() - start_time);
    }
    if (term == 1) print_latencies("round trip to two members", latencies);
    OpenLoopWriter writer(options, transport, links, members);
    co_await writer.write_rows(options.rates[term - 1]);
  }
  loop.stop();
}

void run_benchmark(const Options& options) {
  const std::unique_ptr<NodeSecurity> security = NodeSecurity::create({}).value();
  measure_syncs(options, 1);
  measure_syncs(options, kMemberCount);
  std::deque<LogNodeProcess> nodes;
  std::vector<MemberProcess> processes;
  for (uint64_t id = 1; id <= kMemberCount; ++id) {
    FileDescriptor listener = listen_on_address("127.0.0.1:0").value();
    sockaddr_in address{};
    socklen_t length = sizeof address;
    FSTORE_CHECK(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &length) == 0);
    processes.push_back({fmt::format("127.0.0.1:{}", ntohs(address.sin_port)), id});
    nodes.emplace_back(MemberOptions{.process_id = id, .new_disk_id = id},
                       FileLogDisk::open_directory(fmt::format("{}/{}", options.directory, id)).value(), *security,
                       std::move(listener), MetricsListener(), options.uses_polling ? kDefaultLogNodePollTime : 0s);
  }
  EventLoop loop;
  loop.enable_precise_timers();
  TaskGroup tasks;
  loop.post([&] { tasks.spawn(run_writers(options, processes, loop)); });
  loop.run();
}

}  // namespace
}  // namespace fstore::quorum

int main(int argc, char** argv) try {
  fstore::quorum::Options options;
  std::string parent_directory = ".";
  CLI::App app("Commit latency of the quorum log");
  app.add_option("--directory", parent_directory, "Where a temporary directory for the log files is created");
  app.add_option("--rates", options.rates, "Rows a second")->delimiter(',')->check(CLI::Range(1, 10'000'000));
  app.add_option("--seconds", options.seconds, "Duration at each rate")->check(CLI::PositiveNumber);
  app.add_option("--row-bytes", options.row_bytes);
  app.add_option("--max-uncommitted-batches", options.max_uncommitted_batches)->check(CLI::PositiveNumber);
  app.add_flag("!--no-polling", options.uses_polling, "The log nodes sleep between events");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  options.directory = parent_directory + "/quorum-commit-XXXXXX";
  FSTORE_CHECK(mkdtemp(options.directory.data()) != nullptr);
  fstore::quorum::run_benchmark(options);
  std::filesystem::remove_all(options.directory);
} catch (const std::exception& error) {
  spdlog::critical("{}", error.what());
  return EXIT_FAILURE;
}
