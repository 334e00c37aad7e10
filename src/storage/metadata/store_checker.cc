#include "storage/metadata/store_checker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "runtime/base/backoff.h"
#include "runtime/base/task_group.h"
#include "storage/format/object_keys.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

// A race is detected only with some probability, so the trials run on several objects at once.
constexpr size_t kTrialCount = 8;
constexpr size_t kWriterCount = 4;
constexpr Duration kLateWriteTime = 1s;
constexpr size_t kMaxSlowTrialCount = 256;
// A "not found" may come from a proxy or a restarting store, so it is a violation only if it recurs after this time.
constexpr Duration kMinMissDuration = 3s;
constexpr Duration kRepeatedCheckInterval = 2s;

tl::unexpected<Error> make_violation(std::string_view cause) {
  return make_error(ErrorCode::kUnsupported, "the store cannot hold a database safely: {}", cause);
}

// One object's creation and replacement, in five rounds of requests. It fails with kUnsupported only for a reply that a
// correct store never gives. A lost reply can turn a successful write into kPreconditionFailed, but never the reverse.
class Trial {
 public:
  Trial(ObjectStore& store, std::string key, bool waits_for_replies)
      : store_(store), key_(std::move(key)), waits_for_replies_(waits_for_replies) {}

  Task<Result<EtagForm>> run() {
    // A cache in front of the store may remember this answer, as it would for the next slot of the log.
    const Result<StoredObject> absent = co_await store_.get_object({key_, {}, Priority::kControl});
    if (absent) co_return make_error(ErrorCode::kPreconditionFailed, "object '{}' exists already", key_);
    if (absent.error().code != ErrorCode::kNotFound) co_return tl::unexpected(absent.error());

    const Result<Winners> creators = co_await write_concurrently(std::nullopt);
    FSTORE_CO_RETURN_IF_ERROR(creators);
    TaskGroup listing;
    listing.spawn(check_listed_size());
    FSTORE_CO_RETURN_IF_ERROR(co_await check_winners(*creators, std::nullopt));

    EtagForm form = EtagForm::kAsReturned;
    Result<Winners> replacers = co_await write_concurrently(creators->front());
    if (has_error_code(replacers, ErrorCode::kPreconditionFailed) ||
        has_error_code(replacers, ErrorCode::kInvalidArgument)) {
      form = EtagForm::kUnquoted;
      replacers = co_await write_concurrently(format_etag(creators->front(), form));
    }
    FSTORE_CO_RETURN_IF_ERROR(replacers);
    FSTORE_CO_RETURN_IF_ERROR(co_await check_winners(*replacers, format_etag(creators->front(), form)));
    // A failed or incomplete listing only delays garbage collection.
    FSTORE_CO_RETURN_IF_ERROR(listing_status_);
    co_return form;
  }

  // True if the violation is a "not found".
  [[nodiscard]] bool has_missed_object() const { return has_missed_object_; }

 private:
  using Winners = std::vector<std::string>;  // The ETags of the writes that succeeded.

  // All bodies differ, and have the same size.
  [[nodiscard]] std::string make_body() const { return fmt::format("fstore store check {:02}", write_count_); }

  // Without `etag`, the condition is that the object does not exist.
  Future<Result<std::string>> start_write(const std::optional<std::string>& etag) {
    ++write_count_;
    return store_.put_object({.key = key_,
                              .body = share_bytes(make_body()),
                              .if_absent = !etag,
                              .if_match_etag = etag,
                              .priority = Priority::kControl,
                              .waits_for_reply = waits_for_replies_});
  }

  // Fails if no write succeeds, with kPreconditionFailed only if all do so.
  Task<Result<Winners>> write_concurrently(std::optional<std::string> etag) {
    std::vector<Future<Result<std::string>>> writes;
    while (writes.size() < kWriterCount) writes.push_back(start_write(etag));
    Winners winners;
    std::optional<Error> error;
    for (Future<Result<std::string>>& write : writes) {
      Result<std::string> result = co_await write;
      if (result) {
        winners.push_back(std::move(*result));
      } else if (!error || result.error().code != ErrorCode::kPreconditionFailed) {
        error = result.error();
      }
    }
    if (!error || !winners.empty()) co_return winners;
    co_return make_error(error->code, "no PUT with a true {} succeeded: {}", get_header_name(etag), error->message);
  }

  // The condition that `etag` stands for has become false through the writes of `winners`.
  Task<Status> check_winners(const Winners& winners, std::optional<std::string> etag) {
    Future<Result<std::string>> late_write = start_write(etag);
    std::vector reads = {store_.get_object({key_, {}, Priority::kControl})};
    reads.push_back(store_.get_object({key_, ByteRange{1, 2}, Priority::kControl}));

    const Result<std::string> late_result = co_await late_write;
    if (late_result) co_return make_violation(fmt::format("it ignores {} on PUT", get_header_name(etag)));
    if (winners.size() > 1) {
      co_return make_violation(
          fmt::format("its conditional writes are not atomic: {} of {} concurrent PUTs with the "
                      "same {} succeeded",
                      winners.size(), kWriterCount, get_header_name(etag)));
    }
    if (late_result.error().code != ErrorCode::kPreconditionFailed) co_return tl::unexpected(late_result.error());
    // ETags are compared because a body may be damaged in transit, which checksums detect.
    for (Future<Result<StoredObject>>& read : reads) {
      const Result<StoredObject> object = co_await read;
      if (has_error_code(object, ErrorCode::kNotFound)) {
        has_missed_object_ = true;
        co_return make_violation("a GET did not find the object of a completed PUT");
      }
      FSTORE_CO_RETURN_IF_ERROR(object);
      if (object->etag != winners.front()) {
        co_return make_violation(fmt::format("a GET returned the ETag {:?} after a completed PUT returned {:?}",
                                             object->etag, winners.front()));
      }
    }
    co_return Status();
  }

  // The garbage collector recognizes the seals, which it must keep, by their size.
  Task<> check_listed_size() {
    const auto check_object = [this](const ObjectSummary& object) {
      if (object.key == key_ && object.size != make_body().size()) {
        listing_status_ = make_violation(
            fmt::format("it lists an object of {} bytes with {} bytes", make_body().size(), object.size));
      }
      return object.key != key_;
    };
    std::ignore = co_await visit_objects(store_, {key_.substr(0, key_.rfind('/') + 1)}, check_object);
  }

  static std::string_view get_header_name(const std::optional<std::string>& etag) {
    return etag ? "If-Match" : "If-None-Match";
  }

  ObjectStore& store_;
  std::string key_;
  bool waits_for_replies_;
  Status listing_status_;
  size_t write_count_ = 0;
  bool has_missed_object_ = false;
};

}  // namespace

Task<> StoreChecker::run(bool is_required) {
  co_await run_trials(is_required);
  tasks_.spawn(repeat_check());
}

Task<> StoreChecker::repeat_check() {
  while (violation_ && !is_violation_permanent_) {
    co_await sleep_for(kRepeatedCheckInterval);
    co_await run_trials(/*is_required=*/false);
    if (!violation_) spdlog::info("the store passes its check again");
  }
}

Task<> StoreChecker::run_trials(bool is_required) {
  Backoff backoff;
  for (bool is_failing = violation_.has_value(); passed_trial_count_ < kTrialCount;) {
    const size_t earlier_count = passed_trial_count_;
    const size_t trial_count = is_failing ? 1 : kTrialCount - earlier_count;
    TaskGroup trials;
    for (size_t index = 0; index < trial_count; ++index) trials.spawn(run_trial(is_required, is_failing));
    co_await trials.join();
    if (pending_violation_) {
      co_await delete_late_objects();
      violation_ = std::exchange(pending_violation_, std::nullopt);
      if (is_violation_permanent_) {
        errors_.report_permanent_error("this node will not become the primary: " + violation_->message);
      } else {
        errors_.report_error("this node cannot become the primary", {ErrorCode::kUnavailable, violation_->message});
      }
      co_return state_changed_.notify_all();
    }
    is_failing = passed_trial_count_ <= earlier_count;
    if (is_failing) co_await backoff.sleep();
  }
  violation_.reset();
  co_await delete_late_objects();
}

// An abandoned PUT may have created its object again after the deletion, and there may be no primary to collect it.
Task<> StoreChecker::delete_late_objects() {
  if (slow_trial_keys_.empty()) co_return;
  co_await sleep_for(kLateWriteTime);
  std::vector<Future<Status>> deletions;
  deletions.reserve(slow_trial_keys_.size());
  for (const std::string& key : std::exchange(slow_trial_keys_, {})) deletions.push_back(store_.delete_object(key));
  for (Future<Status>& deletion : deletions) std::ignore = co_await deletion;
}

Task<Status> StoreChecker::wait_for_result() {
  while (!violation_ && passed_trial_count_ < kTrialCount) co_await state_changed_.wait();
  if (violation_) co_return tl::unexpected(*violation_);
  co_return Status();
}

Task<> StoreChecker::run_trial(bool is_required, bool is_failing) {
  const TimePoint start_time = get_current_time();
  const std::string key = get_manifest_key({.term = 0, .id = random_() >> 16});
  // A starting primary first repeats a stalled PUT, which is quicker after a lost packet. On a slow store, every winner
  // would then lose to its own first attempt.
  Trial trial(store_, key, /*waits_for_replies=*/!is_required || !slow_trial_keys_.empty());
  const Result<EtagForm> form = co_await trial.run();
  const Duration duration = get_current_time() - start_time;
  if (trial.has_missed_object()) passed_trial_count_ = 0;
  if (form) {
    roots_.set_etag_form(*form);
    ++passed_trial_count_;
    state_changed_.notify_all();  // A takeover does not wait for the deletion.
  } else if (form.error().code == ErrorCode::kPreconditionFailed && !is_failing) {
    // A repeated PUT can lose to its own first attempt. That is an error only once no trial passes.
    spdlog::info("repeating a trial of the store check: {}", form.error().message);
  } else if (Error error = form.error(); error.code != ErrorCode::kUnsupported) {
    if (!is_required && error.code != ErrorCode::kStoreFull) error.code = ErrorCode::kUnavailable;
    errors_.report_error("checking the store", error);
  } else if (trial.has_missed_object() && start_time - kMinMissDuration <= first_miss_time_) {
    if (first_miss_time_ == kNoDeadline) spdlog::warn("repeating the store check: {}", error.message);
    first_miss_time_ = std::min(first_miss_time_, get_current_time());
  } else if (duration < min_retention_) {
    if (!is_violation_permanent_) pending_violation_ = std::move(error);
    is_violation_permanent_ = is_violation_permanent_ || !trial.has_missed_object();
  } else {
    errors_.report_error("checking the store",
                         {ErrorCode::kUnavailable, fmt::format("{}, unless the object was collected within {} ms",
                                                               error.message, to_milliseconds(duration))});
  }
  const bool is_slow = duration > kLateWriteTime || has_error_code(form, ErrorCode::kPreconditionFailed);
  if (is_slow && slow_trial_keys_.size() < kMaxSlowTrialCount) slow_trial_keys_.push_back(key);
  if (const Status status = co_await store_.delete_object(key); !status && form) {
    errors_.report_error("deleting an object of the store check", {ErrorCode::kUnavailable, status.error().message});
  }
}

}  // namespace fstore
