#include "storage/metadata/root_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "runtime/base/backoff.h"
#include "runtime/base/coverage.h"
#include "storage/format/copy_claim.h"
#include "storage/format/log_segment.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore {
namespace {

// A "not found" may come from a proxy or a restarting store, and a root from a late update is about to be restored by
// the primary. Neither ends the node unless this many consecutive reads find it, which take about 3 s.
constexpr int kMaxRegressedReadCount = 12;
constexpr size_t kMaxRepeatedVersionCount = 1024;
// A root is repaired once no read of it has succeeded for this long.
constexpr Duration kRepairDelay = 1s;

// Fails if `current`, read after `known` was stored, shows that the store has lost data.
Status check_root_succession(const Root& known, const Result<Root>& current) {
  if (has_error_code(current, ErrorCode::kNotFound)) {
    return make_error(
        ErrorCode::kCorrupt,
        "the root of database {:016x} was deleted from the store; if the other objects remain, run fstore repair",
        known.database_id);
  }
  if (!current) return {};
  const bool has_same_primary = current->term == known.term && current->primary_nonce == known.primary_nonce;
  // The successors of an outdated root reuse the ids of later checkpoints.
  const uint64_t id = known.checkpoint.id;
  const bool has_known_checkpoint = current->checkpoint.id >= id && current->get_log_floor() >= known.get_log_floor() &&
                                    (!current->retains_checkpoint(id) || !known.retains_checkpoint(id) ||
                                     current->get_checkpoint_name(id) == known.get_checkpoint_name(id));
  if (current->database_id == known.database_id && current->version >= known.version && has_known_checkpoint &&
      current->generation.serial >= known.generation.serial &&
      (has_same_primary || (current->term > known.term && current->version > known.version))) {
    return {};
  }
  return make_error(
      ErrorCode::kCorrupt,
      "the store was replaced or rolled back: its root is version {} of database {:016x} (term {}, primary '{}'), "
      "after version {} of database {:016x} (term {}, primary '{}')",
      current->version, current->database_id, current->term, current->primary_address, known.version, known.database_id,
      known.term, known.primary_address);
}

// The fields that change independently of the rest of the root, besides the stored format.
void visit_settings(auto visit) {
  visit(&Root::history_window_ms);
  visit(&Root::log_nodes);
  visit(&Root::generation);
}

bool is_equal_apart_from_settings(const Root& first, Root second) {
  second.version = first.version;
  second.stored_format = first.stored_format;
  if (second.location.empty()) second.location = first.location;
  visit_settings([&](auto field) { second.*field = first.*field; });
  return encode_object(first) == encode_object(second);
}

// Gives `root` the settings of `current`, except those that it changes relative to `base`.
void merge_settings(Root& root, const Root& update, const Root& base, const Root& current) {
  root.stored_format = std::max(update.stored_format, current.stored_format);
  visit_settings([&](auto field) { root.*field = update.*field == base.*field ? current.*field : update.*field; });
}

// True if `current` has every setting that `update` changes relative to `base`.
bool has_changed_settings(const Root& current, const Root& update, const Root& base) {
  bool has_all = current.stored_format >= update.stored_format;
  visit_settings([&](auto field) { has_all &= update.*field == base.*field || current.*field == update.*field; });
  return has_all;
}

// True if `current` has changed more than the settings of `base`, or if it and `update` have each changed the log nodes
// or the generation. Such a change is derived from the previous values of both.
bool has_conflict(const Root& current, const Root& update, const Root& base) {
  const auto has_log_change = [&](const Root& root) {
    return root.log_nodes != base.log_nodes || root.generation != base.generation;
  };
  return !is_equal_apart_from_settings(current, base) || (has_log_change(update) && has_log_change(current));
}

tl::unexpected<Error> make_conflict_error(const Root& current) {
  return make_error(ErrorCode::kPreconditionFailed, "{} updated the root first, in term {}", current.primary_address,
                    current.term);
}

bool adds_checkpoint_to_term(const Root& update, const Root& base, Term term) {
  return term != 0 && update.term == term && update.checkpoint.id != base.checkpoint.id;
}

// Returns the conflict with that term's root.
Task<Result<StoredRoot>> wait_for_later_term(const RootTracker& roots, Term term) {
  record_rare_branch("checkpoint withheld in a sealed term");
  for (Backoff backoff; roots.get_newest_root()->term == term;) co_await backoff.sleep();
  co_return make_conflict_error(*roots.get_newest_root());
}

// `stored` is the result of this node's update of `expected_version`, during which it has read `newest`. If that is a
// tool's root between the two, the store has ignored the condition, and the tool may have confirmed its window.
Task<Result<StoredRoot>> restore_replaced_window(RootTracker& roots, StoredRoot stored, uint64_t expected_version,
                                                 std::shared_ptr<const Root> newest) {
  Root root = stored.root;
  if (roots.get_own_first_slot().term != root.term || !newest || newest->term != root.term ||
      newest->version <= expected_version || newest->version > root.version ||
      newest->history_window_ms == root.history_window_ms) {
    co_return stored;
  }
  spdlog::error("the store ignored the condition of root version {}; restoring the history window of {} ms",
                root.version, newest->history_window_ms);
  root.history_window_ms = newest->history_window_ms;
  co_return co_await roots.replace_root(std::move(stored), std::move(root));
}

void append_version(std::deque<uint64_t>& versions, uint64_t version) {
  if (versions.size() == kMaxRepeatedVersionCount) versions.pop_front();
  versions.push_back(version);
}

}  // namespace

std::shared_ptr<const Root> RootTracker::get_newest_root() const {
  const MutexLock lock(mutex_);
  return newest_;
}

TimePoint RootTracker::get_observation_time(const RecordedAges& ages) const {
  const MutexLock lock(mutex_);
  return newest_ && newest_->ages == ages ? ages_time_ : get_current_time();
}

Task<Result<StoredRoot>> RootTracker::read_root() {
  const std::shared_ptr<const Root> known = get_newest_root();
  std::string etag;
  Result<Root> root;
  Backoff backoff;
  for (int read_count = 1;; ++read_count) {
    root = co_await read_object<Root>(store_, {std::string(kRootKey), {}, Priority::kControl}, &etag);
    if (known && has_error_code(root, ErrorCode::kCorrupt)) {
      const Result<CopyClaim> placeholder =
          co_await read_object<CopyClaim>(store_, {std::string(kRootKey), {}, Priority::kControl}, nullptr, 1);
      if (placeholder) root = make_error(ErrorCode::kNotFound, "object '{}' is a placeholder of fstore copy", kRootKey);
    }
    if (!known || read_count == kMaxRegressedReadCount) break;
    if (has_error_code(root, ErrorCode::kNotFound)) {
      errors_.report_error("reading the root", root.error());
    } else if (root && may_be_late_update(*root, *known)) {
      co_await restore_root(root->term, etag);
    } else {
      break;
    }
    co_await backoff.sleep();
  }
  if (known && has_error_code(root, ErrorCode::kNotFound)) {
    // A root that the store lists was not deleted, unless a placeholder has replaced it.
    const Result<StoredObject> object =
        co_await get_object_or_confirm_absence(store_, {std::string(kRootKey), {}, Priority::kControl});
    if (!has_error_code(object, ErrorCode::kNotFound) && !(object && decode_object<CopyClaim>(*object->body))) {
      co_return make_error(ErrorCode::kUnavailable, "{}", root.error().message);
    }
  }
  if (const Status status = known ? check_root_succession(*known, root) : Status(); !status) {
    errors_.report_fatal_error(status.error());
    co_return tl::unexpected(status.error());
  }
  if (known && has_error_code(root, ErrorCode::kCorrupt)) root.error().message += "; if this lasts, run fstore repair";
  FSTORE_CO_RETURN_IF_ERROR(root);
  last_read_time_ = get_current_time();
  StoredRoot stored{std::move(*root), std::move(etag)};
  observe_stored_root(stored);
  co_return stored;
}

StoredRoot RootTracker::get_last_stored_root() const {
  const MutexLock lock(mutex_);
  return *last_stored_;
}

void RootTracker::begin_own_term(LogSlot first_slot) {
  const MutexLock lock(mutex_);
  own_first_slot_ = first_slot;
}

LogSlot RootTracker::get_own_first_slot() const {
  const MutexLock lock(mutex_);
  return own_first_slot_;
}

// A rollback of the whole prefix can begin with the root, and must not be undone. So the primary restores its own term
// only over an update that it may have sent twice. Other nodes cannot know that, and wait for it.
bool RootTracker::may_be_late_update(const Root& stored, const Root& known) const {
  if (stored.database_id != known.database_id) return false;
  if (stored.term != known.term) return stored.term < known.term;
  if (stored.primary_nonce != known.primary_nonce || stored.version >= known.version) return false;
  const MutexLock lock(mutex_);
  return own_first_slot_.term != known.term || std::ranges::count(repeated_versions_, stored.version) > 0;
}

Task<bool> RootTracker::is_next_term_empty(Term term) {
  // A term that has started has a segment, a seal or a checkpoint.
  const std::array keys = {get_log_key({term + 1, 0}), get_manifest_key({term + 1, 0})};
  for (const std::string& key : keys) {
    const auto first_key = co_await find_first_key(store_, {key.substr(0, key.rfind('/') + 1)});
    if (!first_key || *first_key) co_return false;
  }
  co_return true;
}

Task<bool> RootTracker::has_objects_of(const Root& root) {
  if (root.checkpoint.id == 0) {
    const Result<StoredObject> object =
        co_await store_.get_object({get_log_key(get_own_first_slot()), {}, Priority::kControl});
    const Result<Segment> segment = object.and_then([](const auto& stored) { return decode_segment(stored.body); });
    co_return segment.has_value() && segment->header.database_id == root.database_id;
  }
  const Result<Manifest> manifest = co_await read_object<Manifest>(
      store_, {get_manifest_key(root.get_checkpoint_name(root.checkpoint.id)), {}, Priority::kControl});
  co_return manifest.has_value() && manifest->checkpoint == root.checkpoint;
}

Task<Result<std::string>> RootTracker::put_root(const Root& root, const std::string& expected_etag) {
  co_return co_await store_.put_object({.key = std::string(kRootKey),
                                        .body = share_bytes(encode_object(root)),
                                        .if_match_etag = format_etag(expected_etag, etag_form_),
                                        .priority = Priority::kControl});
}

Task<> RootTracker::repair_damaged_roots() {
  while (true) {
    co_await sleep_for(kRepairDelay);
    const TimePoint read_time = last_read_time_;
    if (get_current_time() - read_time < kRepairDelay) continue;
    const Result<Root> root = co_await read_object<Root>(store_, {std::string(kRootKey), {}, Priority::kControl});
    if (!has_error_code(root, ErrorCode::kCorrupt) && !has_error_code(root, ErrorCode::kUnavailable)) continue;
    const std::shared_ptr<const Root> known = get_newest_root();
    if (co_await has_objects_of(*known) && co_await is_next_term_empty(known->term) &&
        last_read_time_.load() == read_time) {
      co_await rewrite_root();
    }
  }
}

Task<> RootTracker::rewrite_root() {
  std::shared_ptr<const StoredRoot> stored;
  {
    const MutexLock lock(mutex_);
    stored = last_stored_;
    // A pending update replaces the root by itself.
    if (newest_->term != own_first_slot_.term || std::max(newest_->version, last_sent_version_) != stored->root.version)
      co_return;
  }
  // The condition proves that no other node has updated the root.
  const Result<std::string> etag = co_await put_root(stored->root, stored->etag);
  if (etag) co_return spdlog::error("the root was unreadable; rewrote version {}", stored->root.version);
  // ErrorReporter logs one error a second, and the failing reads of the root would displace this one.
  spdlog::warn("rewriting the unreadable root: {}; if this lasts, stop this node and run fstore repair",
               etag.error().message);
}

Task<> RootTracker::restore_root(Term stored_term, std::string stored_etag) {
  const LogSlot first_slot = get_own_first_slot();
  if (first_slot.term != get_newest_root()->term) co_return;
  // If the seal is gone too, the whole store was rolled back, and lacks the objects that the newest root names.
  const GetRequest seal{get_log_key({first_slot.term - 1, first_slot.sequence}), {}, Priority::kControl};
  if (stored_term == first_slot.term) {
    if (const std::shared_ptr<const Root> newest = get_newest_root(); !co_await has_objects_of(*newest)) co_return;
  } else if (!co_await store_.get_object(seal)) {
    co_return;
  }
  if (!co_await is_next_term_empty(first_slot.term)) co_return;
  // A tool may have changed a setting since the last read.
  const Result<RootBackups> backups = co_await find_root_backups(store_, *get_newest_root());
  if (!backups) co_return;
  if (backups->newer_root) observe_root(*backups->newer_root);
  const std::shared_ptr<const Root> root = get_newest_root();
  if (root->term != first_slot.term) co_return;
  const Result<std::string> etag = co_await put_root(*root, stored_etag);
  if (!etag) co_return;
  spdlog::error("the store replaced the root of term {} with an older one of term {}; restored version {}", root->term,
                stored_term, root->version);
}

Task<Result<StoredRoot>> RootTracker::replace_root(StoredRoot expected, Root root,
                                                   std::function<bool()> should_abandon) {
  FSTORE_CHECK(root.is_valid());
  const ErrorReporter::PendingUpload upload(errors_, kRootKey, encode_object(root).size());
  const Root base = expected.root;
  const Root update = root;
  // The store would accept the outdated ETag if it had rolled the root back, and the update would hide that.
  if (const MutexLock lock(mutex_); last_stored_ && last_stored_->root.version > base.version) expected = *last_stored_;
  if (has_conflict(expected.root, update, base)) co_return make_conflict_error(expected.root);
  for (Backoff backoff;; co_await backoff.sleep()) {
    if (adds_checkpoint_to_term(update, base, sealed_term_)) co_return co_await wait_for_later_term(*this, update.term);
    // No update that the store applies over a switch may have its version, or the name of its backup.
    const bool switches_generation = update.generation.serial != base.generation.serial;
    root.version = expected.root.version + (switches_generation ? 2 : 1);
    merge_settings(root, update, base, expected.root);
    if (root.stored_format >= StoredFormat::k4 && root.location.empty()) root.location = store_.get_location();
    {
      const MutexLock lock(mutex_);
      last_sent_version_ = root.version;
    }
    const uint64_t retry_count = store_.get_traffic().retry_count;
    Result<std::string> etag = co_await put_root(root, expected.etag);
    const std::shared_ptr<const Root> newest = get_newest_root();
    // The count includes the retries of other requests.
    if (!etag || store_.get_traffic().retry_count != retry_count) {
      const MutexLock lock(mutex_);
      append_version(repeated_versions_, root.version);
    }
    if (etag) {
      StoredRoot stored{std::move(root), std::move(*etag)};
      observe_stored_root(stored);
      co_return co_await restore_replaced_window(*this, std::move(stored), expected.root.version, newest);
    }
    if (etag.error().code != ErrorCode::kPreconditionFailed) errors_.report_error("updating the root", etag.error());

    Result<StoredRoot> actual = co_await read_root();
    if (!actual) {
      errors_.report_error("confirming an update of the root", actual.error());
      continue;
    }
    // Only an earlier attempt has this update with a lower version. The store has applied it over `expected`.
    if (get_own_first_slot().term == root.term && actual->root.version < root.version &&
        actual->root.history_window_ms != expected.root.history_window_ms &&
        is_equal_apart_from_settings(actual->root, root) && has_changed_settings(actual->root, update, base)) {
      co_return co_await restore_replaced_window(*this, std::move(*actual), base.version,
                                                 std::make_shared<const Root>(expected.root));
    }
    if (actual->root.version == expected.root.version) {
      if (should_abandon && should_abandon()) {
        co_return make_error(ErrorCode::kPreconditionFailed, "the update of the root failed, and is no longer needed");
      }
      if (etag.error().code == ErrorCode::kPreconditionFailed) {
        errors_.report_error("updating the root, which has not changed", etag.error());
      }
      record_rare_branch("root update repeated after the format was raised");
      expected = std::move(*actual);  // Copying an object in place can change its ETag.
      continue;
    }
    if (is_equal_apart_from_settings(actual->root, root) && has_changed_settings(actual->root, update, base)) {
      record_rare_branch("root update confirmed by reading it back");
      if (actual->root.version != root.version) co_return actual;
      co_return co_await restore_replaced_window(*this, std::move(*actual), expected.root.version, newest);
    }
    if (has_conflict(actual->root, update, base)) co_return make_conflict_error(actual->root);
    record_rare_branch("root update repeated after the format was raised");
    expected = std::move(*actual);
  }
}

void RootTracker::observe_stored_root(const StoredRoot& stored) {
  {
    const MutexLock lock(mutex_);
    if (!last_stored_ || stored.root.version > last_stored_->root.version ||
        (stored.root.version == last_stored_->root.version && stored.etag != last_stored_->etag)) {
      last_stored_ = std::make_shared<const StoredRoot>(stored);
    }
  }
  observe_root(stored.root);
}

void RootTracker::observe_root(const Root& root) {
  {
    const MutexLock lock(mutex_);
    if (newest_ && (root.database_id != newest_->database_id || root.version <= newest_->version)) return;
    // A root from the replication stream may descend from a restored backup.
    if (const Status status = newest_ ? check_root_succession(*newest_, root) : Status(); !status) {
      return errors_.report_fatal_error(status.error());
    }
    if (!newest_ || newest_->ages != root.ages) ages_time_ = get_current_time();
    newest_ = std::make_shared<const Root>(root);
  }
  changed_.notify_all();
}

}  // namespace fstore
