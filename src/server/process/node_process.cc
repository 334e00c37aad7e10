#include "server/process/node_process.h"

#include <spdlog/spdlog.h>

#include "cache/memory/jemalloc_heap.h"
#include "server/connection/socket_channel.h"

namespace fstore {
namespace {

constexpr Duration kReplyFlushTimeout = 2s;
// Below the 30 s after which systemd and Kubernetes kill the process.
constexpr Duration kHandoverTimeout = 20s;
constexpr Duration kValueFlushTimeout = 25s;
// A load balancer opens connections to a node until its checks of /readyz have failed.
constexpr Duration kLoadBalancerDelay = 2s;
// After it, a load balancer and Sentinel clients have noticed a new primary.
constexpr Duration kRedirectionDelay = 1s;
constexpr Duration kRolePollInterval = 10ms;
constexpr Duration kPollingReviewInterval = 500ms;
// The control thread also waits for the sync of a log node, so it polls for longer than a reader.
constexpr int kControlPollFactor = 3;
// The reads that one thread may have in the device. A reader waits behind those of the background threads.
constexpr size_t kReaderDiskDepth = 64;
constexpr size_t kBackgroundDiskDepth = 4;
constexpr size_t kMaxCheckpointWorkerCount = 4;
constexpr std::string_view kHotPageDirectoryName = "fstore-hot-pages";

// A process with other options may have left them, and no purge would reach them.
Status delete_unused_hot_pages(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::exists(directory, error)) std::filesystem::remove_all(directory, error);
  if (!error) return {};
  const std::string message =
      fmt::format("cannot delete the unused hot pages in {}: {}", directory.string(), error.message());
  spdlog::warn("{}; a purge cannot erase this node until a restart deletes them", message);
  return make_error(ErrorCode::kPermissionDenied, "{}", message);
}

size_t count_checkpoint_workers(const NodeOptions& options) {
  return options.is_promotable() ? std::clamp<size_t>(count_usable_cpus() / 2, 1, kMaxCheckpointWorkerCount) : 0;
}

std::vector<Executor*> list_executors(std::vector<EventLoop>& loops) {
  std::vector<Executor*> executors;
  executors.reserve(loops.size());
  for (EventLoop& loop : loops) executors.push_back(&loop);
  return executors;
}

void start_checkpoint_workers(std::vector<EventLoop>& loops, std::string_view name) {
  for (size_t index = 0; index < loops.size(); ++index) {
    loops[index].post(lower_current_thread_priority_slightly);
    loops[index].start_thread(fmt::format("{}-{}", name, index));
  }
}

bool has_connection_since(const ClientRegistry& clients, TimePoint start_time) {
  return std::ranges::any_of(clients.list_clients(),
                             [&](const auto& client) { return client->get_connection_time() > start_time; });
}

}  // namespace

NodeProcess::NodeProcess(const NodeProcessOptions& options, FileDescriptor listener, MetricsListener metrics_listener,
                         std::unique_ptr<ObjectStore> store)
    : reader_loops_(options.thread_count),
      flush_loops_(count_checkpoint_workers(options.node)),
      compaction_loops_(flush_loops_.size()),
      transport_(options.server.security),
      store_(std::move(store)),
      heap_(open_jemalloc_heap()) {
  const HotPageOptions hot_pages{
      HotPageOptions::choose_capacity(options.node.memory_cache_bytes, options.node.disk_cache.capacity_bytes)};
  Status unused_hot_page_status;
  if (!options.cache_directory.empty()) {
    const auto hot_page_directory = std::filesystem::path(options.cache_directory) / kHotPageDirectoryName;
    if (hot_pages.capacity_bytes > 0 && options.node.role != StartupRole::kCacheOnly) {
      hot_page_disk_ = std::make_unique<FileDevice>(hot_page_directory);
    } else {
      unused_hot_page_status = delete_unused_hot_pages(hot_page_directory);
    }
    disk_ = std::make_unique<FileDevice>(options.cache_directory);
    for (EventLoop& loop : reader_loops_) disk_->attach_loop(loop, kReaderDiskDepth);
    for (EventLoop* loop : {&adoption_loop_, &checkpoint_loop_, &warm_loop_})
      disk_->attach_loop(*loop, kBackgroundDiskDepth);
  }
  node_.emplace(options.node, NodeEnvironment{*store_,
                                              transport_,
                                              control_loop_,
                                              fetch_loop_,
                                              adoption_loop_,
                                              checkpoint_loop_,
                                              warm_loop_,
                                              disk_.get(),
                                              heap_.get(),
                                              list_executors(reader_loops_),
                                              hot_page_disk_.get(),
                                              hot_pages,
                                              unused_hot_page_status,
                                              {list_executors(flush_loops_), list_executors(compaction_loops_)},
                                              feed_loop_});
  server_.emplace(*node_, std::move(listener), control_loop_, reader_loops_, options.server);
  server_->get_context().info.security = options.server.security;
  monitor_.emplace(server_->get_context(), reader_loops_, warm_loop_, options.node, std::move(metrics_listener));
  fetch_loop_.post(disable_wakeup_preemption);
  warm_loop_.post(disable_wakeup_preemption);
  // Adoption pauses for the readers while it is on schedule. When it is late, it needs more than a quarter of a CPU.
  adoption_loop_.post(disable_wakeup_preemption);
  checkpoint_loop_.post(lower_current_thread_priority_slightly);
  feed_loop_.post(lower_current_thread_priority_slightly);
  node_->start();
  control_loop_.enable_precise_timers();  // Batches and probes are paced in fractions of a millisecond.
  control_loop_.post([this, poll_time = options.server.busy_poll_time, can_lead = options.node.is_promotable()] {
    if (can_lead && poll_time > 0s) control_tasks_.spawn(poll_while_primary(kControlPollFactor * poll_time));
  });
  // Reads wait for its proofs, so it must not wait for the end of another thread's time slice.
  control_loop_.post([] { set_current_thread_slice(kReaderSliceDuration); });
  control_loop_.post([this] { SocketChannel::set_send_executor(send_loop_); });
  send_loop_.post([] { set_current_thread_slice(kReaderSliceDuration); });
  send_loop_.start_thread("send");
  control_loop_.start_thread("control");
  fetch_loop_.start_thread("fetch");
  adoption_loop_.start_thread("adoption");
  checkpoint_loop_.start_thread("checkpoint");
  warm_loop_.start_thread("warm");
  feed_loop_.enable_time_slicing();
  feed_loop_.start_thread("feed");
  start_checkpoint_workers(flush_loops_, "flush");
  // A step takes up to hundreds of milliseconds, for which a reader on the same CPU must not wait.
  for (EventLoop& loop : compaction_loops_) loop.enable_time_slicing();
  start_checkpoint_workers(compaction_loops_, "compaction");
  const CpuList cpus = options.reader_cpus.empty() ? select_thread_cpus(reader_loops_.size()) : options.reader_cpus;
  for (size_t index = 0; index < reader_loops_.size(); ++index) {
    reader_loops_[index].post([cpus, index] { pin_current_thread(cpus, index); });
    reader_loops_[index].start_thread(fmt::format("reader-{}", index));
  }
}

NodeProcess::~NodeProcess() {
  monitor_->stop();
  for (std::vector<EventLoop>* loops : {&reader_loops_, &flush_loops_, &compaction_loops_}) {
    for (EventLoop& loop : *loops) loop.stop();
  }
  for (EventLoop* loop :
       {&control_loop_, &send_loop_, &fetch_loop_, &adoption_loop_, &checkpoint_loop_, &warm_loop_, &feed_loop_}) {
    loop->stop();
  }
  // Their threads complete futures that the node's coroutines wait for, so they end first.
  store_.reset();
  disk_.reset();
  hot_page_disk_.reset();
}

// Each write wakes the control thread twice. A follower's readers have a better use for the CPU.
Task<> NodeProcess::poll_while_primary(Duration poll_time) {
  for (bool was_primary = false;; co_await sleep_for(kPollingReviewInterval)) {
    const bool is_primary = node_->get_status().is_primary;
    if (std::exchange(was_primary, is_primary) != is_primary) {
      control_loop_.enable_busy_polling(is_primary ? poll_time : 0s);
    }
  }
}

Future<Status> NodeProcess::drain(std::optional<Duration> period) {
  monitor_->mark_draining();
  const Promise<Status> finished;
  control_loop_.post([this, finished, period] { control_tasks_.spawn(drain_node_and_server(period, finished)); });
  return finished.get_future();
}

Task<> NodeProcess::drain_node_and_server(std::optional<Duration> requested_period, Promise<Status> finished) {
  const Duration period = requested_period.value_or(monitor_->is_watched() ? kDefaultDrainPeriod : 0s);
  const TimePoint handover_deadline = get_current_time() + kHandoverTimeout;
  const Future<Status> handover = requested_period == 0s ? make_ready_future(Status()) : node_->hand_over_packs();
  const TimePoint end_time = get_current_time() + period;
  const TimePoint value_deadline = get_current_time() + kValueFlushTimeout;
  const TimePoint removal_time = get_current_time() + kLoadBalancerDelay;
  const bool was_primary = node_->get_status().is_primary;
  std::ignore = co_await node_->drain();
  // Without a successor, writes fail until the node has restarted. A primary therefore waits only for its removal
  // from the load balancer and for the connections that are younger than `period`. A follower that subscribes meanwhile
  // still takes over.
  const auto keeps_serving = [&] {
    const bool is_handing_over = !handover.is_ready() && get_current_time() < handover_deadline;
    return (get_current_time() < end_time || is_handing_over) &&
           (!node_->get_status().is_primary || get_current_time() < removal_time ||
            has_connection_since(server_->get_context().clients, get_current_time() - period));
  };
  if (period > 0s && keeps_serving())
    spdlog::info("serving reads for the drain period of {} ms", to_milliseconds(period));
  for (TimePoint redirection_time = kNoDeadline; keeps_serving(); co_await sleep_for(kRolePollInterval)) {
    if (const NodeStatus status = node_->get_status();
        was_primary && !status.is_primary && !status.primary_address.empty()) {
      redirection_time = std::min(redirection_time, get_current_time() + kRedirectionDelay);
    }
    if (get_current_time() >= redirection_time) server_->get_context().disconnects_writers = true;
  }
  co_await server_->drain(get_current_time() + kReplyFlushTimeout, value_deadline);
  finished.set_value({});
}

}  // namespace fstore
