#include "engine/reads/pending_read.h"

#include "engine/reads/result_validation.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

// A read that needs more, as for a large value, continues at its turn.
constexpr size_t kMaxPrefetchBytes = 256 * kKiB;
// Bounds the work for a long scan, which reads ahead by itself at its turn.
constexpr int kMaxPrefetchRoundCount = 8;
constexpr size_t kFetchWorkBytes = 16 * kKiB;
constexpr size_t kPageWorkBytes = 4 * kKiB;  // Besides its size.
// A fetched page is in memory twice: first as the response and the page, and then as the page and the result.
constexpr size_t kFetchedCopyCount = 2;
// With a round trip of 30 ms, the store then delivers about as much as one thread can scan.
constexpr size_t kMaxReadAheadBytes = 8 * kMiB;
// The pages of one round, and their copies, take a small part of the free client memory and of the cache.
constexpr size_t kReadAheadDivisor = 8;

}  // namespace

PendingRead::PendingRead(ReadService& service, const ReadRequest& request, RequestContext context, ResultBuffer& result)
    : service_(service),
      request_(request),
      context_(std::move(context)),
      result_(result),
      memory_(std::make_shared<MemoryReservation>(service.memory)),
      loader_(service.fetcher, PageLoader::Mode::kReader) {
  if (request.type != ReadRequest::Type::kScan) loader_.prefer_rows();
}

PendingRead::~PendingRead() {
  if (prefetch_share_ == nullptr) return;
  prefetch_share_->replace_bytes(prefetch_bytes_, 0);
  if (has_prefetched_pages_) prefetch_share_->remove_fetch();
}

void PendingRead::pin_snapshot(const Snapshot& snapshot) {
  if (get_snapshot() == &snapshot) return;
  pin_ = service_.pins.pin_snapshot(snapshot);
  overlay_copy_.reset();
  has_overlay_copy_ended_ = false;
}

void PendingRead::start_execution(const FirstLookup& lookup) {
  pin_snapshot(*lookup.snapshot);
  result_point_ = lookup.snapshot->point;
  result_.clear();
  outcome_.reset();
  loader_.forget_missing_pages();
  if (lookup.slice == nullptr || !try_continue_slice(*lookup.slice)) {
    execution_.emplace(request_, *lookup.snapshot, service_.tables, loader_);
    for (const PageReference& reference : lookup.missing_pages) loader_.note_missing_page(reference);
    if (loader_.has_missing_pages()) execution_->continue_lookup(lookup.table);
  }
  progress_ = loader_.has_missing_pages() ? Progress::kMissingPages : Progress::kBudgetExhausted;
}

bool PendingRead::try_continue_slice(FirstSlice& slice) {
  if (!memory_->try_grow(slice.loader.get_pinned_bytes() + slice.execution->get_probed_bytes() +
                         slice.encoded_elements.size())) {
    return false;
  }
  execution_.emplace(std::move(*slice.execution)).rebind(request_, loader_);
  result_.reserve_bytes(slice.encoded_elements.size() + execution_->get_probed_bytes() +
                        slice.loader.get_missing_bytes());
  result_.add_encoded_elements(slice.encoded_elements);
  loader_.take_pages(slice.loader);
  return true;
}

void PendingRead::continue_execution(const Snapshot& snapshot) {
  if (get_snapshot() == &snapshot) return;
  if (!try_keep_result(snapshot)) return start_execution({&snapshot});
  execution_.reset();
  pin_snapshot(snapshot);
}

bool PendingRead::try_keep_result(const Snapshot& snapshot) {
  if (!outcome_) return false;
  if (outcome_->position != snapshot.point.position) {
    if (outcome_->kind != ReadOutcome::Kind::kServed || has_expired(outcome_->min_deadline_ms, snapshot.log_time_ms) ||
        request_.row_result == ReadRequest::RowResult::kTimeToLive ||
        !is_result_unchanged(request_, result_point_, snapshot, service_.tables)) {
      return false;
    }
    record_rare_branch("prefetched result kept at a later position");
  }
  outcome_->position = snapshot.point.position;
  outcome_->checkpoint_id = snapshot.checkpoint.id;  // An adoption changes no result.
  return true;
}

void PendingRead::start_prefetch(const FirstLookup& lookup, PrefetchShare& share) {
  prefetch_share_ = &share;
  if (!try_take_row(lookup)) {
    start_execution(lookup);
    advance(std::nullopt) == Progress::kMissingPages ? prefetch_task_.spawn(run_prefetch()) : release_snapshot();
  }
  update_prefetch_share();
}

bool PendingRead::try_take_row(const FirstLookup& lookup) {
  if (lookup.row == nullptr) return false;
  const size_t result_bytes = lookup.row->value.value_or("").size() + ReadExecution::kElementOverheadBytes;
  if (allocate_result(result_bytes, std::nullopt) < result_bytes) return false;
  result_.add_element(lookup.row->value);
  progress_ = Progress::kFinished;
  result_point_ = lookup.snapshot->point;
  outcome_ = {.position = lookup.snapshot->point.position,
              .checkpoint_id = lookup.snapshot->checkpoint.id,
              .min_deadline_ms = lookup.row->deadline_ms,
              .absent_rows = lookup.row->value ? 0 : 1};
  return true;
}

Task<> PendingRead::run_prefetch() {
  prefetch_share_->add_fetch();
  has_prefetched_pages_ = true;
  const TimePoint deadline = service_.executor.get_time() + service_.timeouts.page_fetch_timeout;
  for (int round = 0; round < kMaxPrefetchRoundCount && progress_ == Progress::kMissingPages; ++round) {
    if (loader_.get_missing_bytes() > kMaxPrefetchBytes || !try_reserve_memory(std::nullopt)) break;
    update_prefetch_share();
    const Status status = co_await fetch_pages(deadline);
    is_shed_ = has_error_code(status, ErrorCode::kOverloaded);
    if (!status || get_snapshot() == nullptr) break;
    advance(std::nullopt);
  }
  release_snapshot();
  // Such a result is rarely read again, and the next miss reuses this memory while it is in the CPU cache.
  if (outcome_ && request_.type == ReadRequest::Type::kGet && !has_used_tier(PageTier::kStore)) loader_.release_pages();
  prefetch_finished_.notify_all();
}

void PendingRead::update_prefetch_share() {
  const size_t byte_count = memory_->get_byte_count() / kFetchedCopyCount;
  prefetch_share_->replace_bytes(std::exchange(prefetch_bytes_, byte_count), byte_count);
}

PendingRead::Progress PendingRead::advance(std::optional<MemoryOwner> owner) {
  if (outcome_ || loader_.has_missing_pages()) return progress_;
  const ReadSection section(service_.reader);
  if (has_fetched_ && request_.has_array_result() && result_.get_byte_count() == 0) {
    result_.reserve_bytes(get_retained_bytes());
  }
  execution_->set_read_ahead_bytes(owner ? get_read_ahead_bytes() : 0);
  const auto add_part = [this](auto... part) { result_.add_element_part(part...); };
  const ReadExecution::PartVisitor visit_part(add_part);
  progress_ =
      execution_->run_slice([this](auto element) { result_.add_element(element); },
                            [&](size_t result_bytes) { return allocate_result(result_bytes, owner); }, &visit_part);
  work_bytes_ += execution_->get_slice_bytes();
  if (progress_ == Progress::kFinished || progress_ == Progress::kNoTable) {
    outcome_ = make_read_outcome(*get_snapshot(), *execution_, progress_);
  }
  return progress_;
}

bool PendingRead::copy_overlay_slice(MemoryOwner owner) {
  // The copy at most doubles the work of the scan.
  if (request_.type != ReadRequest::Type::kScan || work_bytes_ < TableOverlayCopy::kMaxBytes ||
      has_overlay_copy_ended_ || get_snapshot() == nullptr || !pin_->counts_toward_budget()) {
    return false;
  }
  if (!overlay_copy_) overlay_copy_ = std::make_unique<TableOverlayCopy>(service_.memory);
  const TableOverlayCopy::Progress progress = overlay_copy_->run_slice(request_, *get_snapshot(), owner);
  has_overlay_copy_ended_ = progress != TableOverlayCopy::Progress::kBudgetExhausted;
  if (progress == TableOverlayCopy::Progress::kTooLarge) overlay_copy_.reset();
  if (progress == TableOverlayCopy::Progress::kFinished) {
    record_rare_branch("scan moved to a copy of its table's overlay");
    pin_ = std::make_shared<ReadPin>(*overlay_copy_->take_snapshot(*get_snapshot()), service_.reclaimer);
    execution_->replace_snapshot(*get_snapshot());
  }
  return true;
}

size_t PendingRead::get_read_ahead_bytes() const {
  const MemoryQueue& queue = service_.memory->get_queue();
  const size_t free_bytes = queue.get_limit_bytes() - std::min(queue.get_limit_bytes(), queue.get_used_bytes());
  return std::min(kMaxReadAheadBytes,
                  std::min(free_bytes, service_.fetcher.get_cache().get_capacity_bytes()) / kReadAheadDivisor);
}

size_t PendingRead::allocate_result(size_t result_bytes, std::optional<MemoryOwner> owner) {
  const size_t retained_bytes = get_retained_bytes();
  required_bytes_ = retained_bytes + result_bytes;
  if (required_bytes_ > memory_->get_byte_count()) {
    if (!owner && result_bytes > kMaxPrefetchBytes) return 0;
    required_bytes_ += std::min(result_bytes, kMaxSmallReservationBytes) / 2;  // For the following elements.
    if (!memory_->try_grow(required_bytes_, owner)) return 0;
  }
  return memory_->get_byte_count() - retained_bytes;
}

bool PendingRead::try_reserve_memory(std::optional<MemoryOwner> owner) {
  if (progress_ == Progress::kMissingPages) {
    required_bytes_ = get_retained_bytes() + result_.get_byte_count() + kFetchedCopyCount * loader_.get_missing_bytes();
    required_bytes_ = std::max(required_bytes_, restart_bytes_);
    // An abandoned fetch may still need more.
    if (required_bytes_ < memory_->get_byte_count() && memory_.use_count() == 1)
      memory_->set_byte_count(required_bytes_);
  }
  if (memory_->try_grow(required_bytes_, owner)) return true;
  // These are not reserved yet, so the read must not hold them while it waits.
  execution_->forget_probed_rows();
  if (!has_fetched_) loader_.release_pages();
  return false;
}

Task<bool> PendingRead::wait_for_memory(MemoryOwner owner, TimePoint deadline) {
  // The beginnings of many large reads would otherwise occupy the memory that is set aside for medium ones.
  if (result_.get_byte_count() > 0 && memory_.use_count() == 1 &&
      memory_->get_byte_count() <= service_.memory->get_queue().get_max_medium_bytes()) {
    record_rare_branch("read restarted to release its memory");
    const ReadSection section(service_.reader);
    start_execution({get_snapshot()});
    loader_.release_pages();
    memory_->set_byte_count(0);
    restart_bytes_ = required_bytes_ *= 2;  // This bounds the repeated work.
  }
  return memory_->wait_to_grow(required_bytes_, owner, request_.arrival_time, deadline);
}

Task<Status> PendingRead::fetch_pages(TimePoint deadline) {
  work_bytes_ += kFetchWorkBytes + loader_.get_missing_pages().size() * kPageWorkBytes + loader_.get_missing_bytes();
  has_fetched_ = true;
  RequestContext context = context_;
  context.deadline = deadline;
  context.reservation = memory_;
  context_.is_sheddable = false;  // A later refusal would waste this fetch.
  return loader_.fetch_missing_pages(std::move(context), this);
}

void PendingRead::observe_tier(PageTier tier) {
  if (counted_tiers_[static_cast<size_t>(tier)]) return;
  counted_tiers_.set(static_cast<size_t>(tier));
  ReadCounters& counters = service_.counters;
  if (tier == PageTier::kDisk) counters.disk_reads.increment();
  if (tier == PageTier::kPeer) counters.peer_reads.increment();
  if (tier == PageTier::kStore) counters.store_misses.increment();
}

void PendingRead::transfer_memory(MemoryReservation& destination) {
  loader_.release_pages();
  destination.merge(*memory_);
}

ReadOutcome make_read_outcome(const Snapshot& snapshot, const ReadExecution& execution,
                              ReadExecution::Progress progress) {
  return {
      .kind = progress == ReadExecution::Progress::kNoTable ? ReadOutcome::Kind::kNoTable : ReadOutcome::Kind::kServed,
      .position = snapshot.point.position,
      .checkpoint_id = snapshot.checkpoint.id,
      .element_count = execution.get_element_count(),
      .number = execution.get_number(),
      .min_deadline_ms = execution.get_min_deadline_ms(),
      .absent_rows = execution.get_absent_rows(),
      .detail = std::string(execution.get_missing_table())};
}

}  // namespace fstore
