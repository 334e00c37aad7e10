#include "server/session/read_prefetcher.h"

#include "server/session/authorization.h"
#include "server/session/read_execution.h"

namespace fstore {
namespace {

constexpr size_t kWindowBytes = 32 * kKiB;
constexpr size_t kMaxRequestsPerCall = 128;
constexpr size_t kMaxTaskCount = 128;
// A read that misses more, such as a large value, fetches it when it is the first request.
constexpr size_t kMaxFetchBytes = 256 * kKiB;
constexpr Duration kReleaseInterval = 100ms;
constexpr Duration kMaxWaitTime = 200ms;

bool run_without_reply(ReadExecution& execution) {
  return execution.run_slice([](std::optional<std::string_view>) {}) == ReadExecution::Progress::kMissingPages;
}

}  // namespace

Signal::Awaiter ReadPrefetcher::Prefetch::wait_until_finished() {
  return finished.wait_for_change(0, get_current_time() + kMaxWaitTime);
}

ReadPrefetcher::~ReadPrefetcher() {
  if (release_task_.get_task_count() > 0) worker_.fetcher.leave_prefetch_budget();
}

void ReadPrefetcher::prefetch_reads(const InputBuffer& input, const Snapshot& snapshot,
                                    const Permissions& permissions) {
  const std::string_view window = input.get_bytes().substr(0, kWindowBytes);
  examined_offset_ = std::max(examined_offset_, input.get_stream_offset());
  release_finished_prefetches(input.get_stream_offset());
  RequestParser parser;
  for (size_t count = 0; count < kMaxRequestsPerCall && tasks_.get_task_count() < kMaxTaskCount; ++count) {
    if (byte_count_ >= worker_.fetcher.get_prefetch_share_bytes() || worker_.fetcher.is_congested()) return;
    const ParseResult result =
        parser.parse_request(window.substr(examined_offset_ - input.get_stream_offset()), worker_.arguments);
    if (result.outcome != ParseResult::Outcome::kRequest && result.outcome != ParseResult::Outcome::kSkipped) return;
    examined_offset_ += result.byte_count;
    const Arguments arguments = worker_.arguments;
    const Command* command = arguments.empty() ? nullptr : find_command(arguments.front());
    if (command != nullptr && command->group == CommandGroup::kRead &&
        command->accepts_argument_count(arguments.size()) && check_permissions(*command, arguments, permissions) &&
        is_missing_pages(command->id, arguments, snapshot)) {
      const auto& prefetch = prefetches_.emplace_back(std::make_shared<Prefetch>(examined_offset_));
      tasks_.spawn(run_prefetch(command->id, OwnedArguments(arguments), snapshot, prefetch));
      if (release_task_.get_task_count() == 0) release_task_.spawn(release_prefetches_until_empty(input));
    }
  }
}

std::shared_ptr<ReadPrefetcher::Prefetch> ReadPrefetcher::take_first_prefetch(uint64_t stream_offset) {
  release_finished_prefetches(stream_offset - 1);
  if (is_empty() || prefetches_.front()->end_offset != stream_offset) return nullptr;
  std::shared_ptr<Prefetch> prefetch = prefetches_.front();
  release_finished_prefetches(stream_offset);
  return prefetch;
}

void ReadPrefetcher::release_finished_prefetches(uint64_t stream_offset) {
  for (; !is_empty() && prefetches_.front()->end_offset <= stream_offset; prefetches_.pop_front()) {
    byte_count_ -= prefetches_.front()->byte_count;
  }
}

Task<> ReadPrefetcher::release_prefetches_until_empty(const InputBuffer& input) {
  worker_.fetcher.join_prefetch_budget();
  while (!prefetches_.empty()) {
    co_await sleep_for(kReleaseInterval);
    release_finished_prefetches(input.get_stream_offset());
  }
  worker_.fetcher.leave_prefetch_budget();
}

bool ReadPrefetcher::is_missing_pages(CommandId command, Arguments arguments, const Snapshot& snapshot) {
  ReadRequest request;
  if (!parse_read_request(command, arguments, request)) return false;
  PageLoader loader(worker_.fetcher, PageLoader::Mode::kReader);
  ReadExecution execution(request, snapshot, worker_.tables, loader);
  return run_without_reply(execution);
}

Task<> ReadPrefetcher::run_prefetch(CommandId command, OwnedArguments arguments, const Snapshot& snapshot,
                                    std::shared_ptr<Prefetch> prefetch) {
  const SnapshotPin pin(snapshot, worker_.context.node.get_reclaimer());
  ReadRequest request;
  FSTORE_CHECK(parse_read_request(command, arguments.get_arguments(), request));
  co_await fetch_pages(request, *pin, *prefetch);
  prefetch->finished.notify_all();
}

Task<> ReadPrefetcher::fetch_pages(const ReadRequest& request, const Snapshot& snapshot, Prefetch& prefetch) {
  // Bounds the work for a long scan, which reads ahead by itself once it is the first request.
  constexpr int kMaxRoundCount = 8;
  PageLoader loader(worker_.fetcher, &prefetch.pages);
  ReadExecution execution(request, snapshot, worker_.tables, loader);
  const TimePoint deadline = worker_.executor.get_time() + worker_.context.options.page_fetch_timeout;
  bool is_miss_counted = false;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    if (const ReadSection section(worker_.reader); !run_without_reply(execution)) co_return;
    if (loader.needs_store() && !std::exchange(is_miss_counted, true)) worker_.counters.store_misses.increment();
    if (loader.get_missing_bytes() > kMaxFetchBytes) co_return;
    prefetch.byte_count += loader.get_missing_bytes();
    if (!is_empty() && prefetch.end_offset >= prefetches_.front()->end_offset)
      byte_count_ += loader.get_missing_bytes();
    if (!co_await loader.fetch_missing_pages(deadline)) co_return;
    loader.move_pinned_pages(prefetch.pages);
  }
}

}  // namespace fstore
