#include "simulation/store_auditor.h"

#include <fmt/ranges.h>

#include "cluster/replication/message_types.h"
#include "runtime/base/coverage.h"
#include "storage/log/log_objects.h"
#include "storage/metadata/root_backup.h"

namespace fstore::simulation {
namespace {

constexpr uint64_t kMaxSpaceAmplification = 2;
// The collector finds an object within a quarter of the retention time, and deletes it one such time later.
constexpr int kMaxGarbageAgeInRetentions = 2;
constexpr Duration kMaxIdleCutInterval = 3s;  // Twice the longest failover timeout.

// The objects that are replaced in place are at the top level, except for the hot sets.
bool is_immutable(const std::string& key) {
  return !key.starts_with(kHotSetKeyPrefix) && key.find('/') != std::string::npos;
}
bool is_seal(const std::string& body) { return has_object_type(body, Seal::kType); }

// A veto or a partition report, whose new content shows that it is recent.
bool is_takeover_message(std::string_view key, std::string_view bytes) {
  return key.starts_with(kChallengeKeyPrefix) &&
         (bytes.starts_with("veto ") || has_object_type(bytes, static_cast<ObjectType>(MessageType::kPartitionReport)));
}

}  // namespace

StoreAuditor::StoreAuditor(MemoryBucket& bucket, Duration retention, Verdict& verdict)
    : bucket_(bucket), retention_(retention), verdict_(verdict), checkpoints_(bucket, model_) {
  bucket.set_observer([this](const std::string& key, const SharedBytes& previous, const SharedBytes& current) {
    observe_change(key, previous, current);
  });
}

std::optional<Position> StoreAuditor::find_checkpoint_position(uint64_t checkpoint_id) const {
  if (checkpoint_id >= checkpoint_positions_.size()) return std::nullopt;
  return checkpoint_positions_[checkpoint_id];
}

bool StoreAuditor::is_due_expiry(Position position) const {
  const std::vector<DatabaseModel::LeaseVersion> versions = model_.list_ended_leases(position);
  return !versions.empty() && std::ranges::all_of(versions, [&](const DatabaseModel::LeaseVersion& version) {
    return commit_times_.at(position) - commit_times_.at(version.position) >=
           std::chrono::milliseconds(version.lease.duration_ms);
  });
}

const std::set<PackId>* StoreAuditor::find_exported_packs(LeaseId lease) const {
  const auto entry = exported_packs_.find(lease);
  return entry != exported_packs_.end() ? &entry->second : nullptr;
}

size_t StoreAuditor::count_runs() const {
  size_t run_count = 0;
  for (const auto& [id, entry] : checkpoints_.get_catalog().tables) run_count += entry.descriptor.runs.size();
  return run_count;
}

// No client is told of a lease or a renewal that only the log nodes have.
void StoreAuditor::record_overdue_leases() {
  for (const auto& [lease, position] : model_.list_leases(stored_positions_.get_highest_position())) {
    if (send_times_ms_[position] + lease.duration_ms < bucket_.get_executor().get_wall_time_ms())
      releasable_leases_.insert(lease.id);
  }
}

void StoreAuditor::allow_lease_release() {
  record_overdue_leases();
  released_leases_ = releasable_leases_;
}

std::set<LeaseId> StoreAuditor::list_live_exports() const {
  std::set<LeaseId> exports;
  for (const auto& [lease, position] : model_.list_leases(model_.get_position())) {
    if (lease.state == Lease::State::kExporting && lease.id <= last_stored_lease_ && !may_be_released(lease.id)) {
      exports.insert(lease.id);
    }
  }
  return exports;
}

Root StoreAuditor::get_intact_root() const {
  return history_.remove_released_checkpoints(root_, bucket_.get_executor().get_wall_time_ms(), list_live_exports());
}

bool StoreAuditor::is_pack_leased(PackId pack) const {
  return std::ranges::any_of(model_.list_leases(model_.get_position()), [&](const auto& version) {
    const Lease& lease = version.lease;
    if (may_be_released(lease.id)) return false;
    if (const std::set<PackId>* packs = find_exported_packs(lease.id)) return packs->contains(pack);
    return lease.state == Lease::State::kImporting && is_import_pack(pack) && get_pack_import(pack) == lease.id;
  });
}

void StoreAuditor::observe_change(const std::string& key, const SharedBytes& previous, const SharedBytes& current) {
  if (!current) return observe_deletion(key);
  // A primary that cannot read the root writes the same bytes again.
  if (key == kRootKey && (!previous || *previous != *current)) return observe_root(*current);
  if (!is_immutable(key)) return;
  spdlog::debug("stored {}{}", key, is_seal(*current) ? " (seal)" : "");
  if (!previous && key.starts_with(kChallengeKeyPrefix)) challenge_times_[key] = get_time();
  const std::optional<CheckpointName> name = parse_checkpoint_key(key);
  if (name && name->term == 0) return;  // StoreChecker replaces its objects.
  if (previous && *previous != *current &&
      !(is_takeover_message(key, *previous) && is_takeover_message(key, *current))) {
    verdict_.report_violation("immutable-object", "{} was overwritten", key);
  }
  if (const std::optional<LogSlot> slot = parse_log_key(key)) observe_log_object(*slot, current);
  if (parse_root_backup_key(key) && key > root_backup_key_) {
    release_times_[std::exchange(root_backup_key_, key)] = get_time();
  }
}

void StoreAuditor::observe_log_object(LogSlot slot, const SharedBytes& body) {
  if (slot < next_slot_) {
    if (is_seal(*body)) record_rare_branch("seal landed in a collected slot");
    return;
  }
  uncommitted_objects_.emplace(slot, body);
  while (const auto object = uncommitted_objects_.extract(next_slot_)) {
    if (!is_seal(*object.mapped())) {
      commit_segment(object.mapped());
    } else if (++next_slot_.term; !uncommitted_objects_.empty() && uncommitted_objects_.begin()->first < next_slot_) {
      record_rare_branch("seal filled a hole among segments");
      uncommitted_objects_.erase(uncommitted_objects_.begin(), uncommitted_objects_.lower_bound(next_slot_));
    }
  }
}

void StoreAuditor::commit_segment(const SharedBytes& body) {
  const std::string key = get_log_key(next_slot_);
  const Segment segment = decode_segment(body).value();
  const Position stored_position = stored_positions_.get_highest_position();
  if (segment.header.slot != next_slot_ || segment.header.get_gap_start() != stored_position ||
      segment.header.is_partial) {
    verdict_.report_violation("log-order", "{} follows position {}, expected {}", key, segment.header.get_gap_start(),
                              stored_position);
  }
  commit_records(segment);
  history_.observe_segment(segment);
  spdlog::debug("committed {} up to position {}", key, segment.get_end_position());
  needed_segments_[next_slot_.sequence++] = key;
  segment_ends_[next_slot_] = segment.get_end_position();
  stored_positions_.add_observation(get_time(), segment.get_end_position());
  for (const auto& [lease, position] : model_.list_leases(segment.get_end_position())) {
    last_stored_lease_ = std::max(last_stored_lease_, lease.id);
  }
  for (const LeaseId lease : list_live_exports()) {
    history_.observe_export(lease, root_, bucket_.get_executor().get_wall_time_ms());
  }
}

void StoreAuditor::commit_batch(const SharedBytes& body, bool is_generation_open) {
  const Segment batch = decode_segment(body).value();
  if (!is_generation_open && batch.get_end_position() > model_.get_position()) {
    return verdict_.report_violation("lost-batch", "position {} commits on a generation that the root has closed",
                                     batch.get_end_position());
  }
  commit_records(batch);
}

void StoreAuditor::commit_records(const Segment& segment) {
  const SegmentHeader& header = segment.header;
  record_overdue_leases();
  if (header.previous_position > model_.get_position()) {
    if (header.get_gap_start() != model_.get_position()) {
      verdict_.report_violation("lost-batch", "a gap of {} follows position {}, but the log has reached {}",
                                get_log_key(header.slot), header.get_gap_start(), model_.get_position());
    }
    model_.skip_to(header.previous_position);
  }
  Position position = header.previous_position;
  for (const LogRecord& record : segment.records) {
    const uint64_t hash = compute_hash(encode_value(record));
    if (++position > model_.get_position()) {
      commit_record(record, header);
      record_hashes_[position] = hash;
    } else if (record_hashes_[position] != hash) {
      verdict_.report_violation("lost-batch", "{} replaces the committed record at position {}",
                                get_log_key(header.slot), position);
    }
  }
  committed_positions_.add_observation(get_time(), model_.get_position());
}

void StoreAuditor::commit_record(const LogRecord& record, const SegmentHeader& header) {
  const std::string key = get_log_key(header.slot);
  for (const Operation& operation : record) {
    if (operation.type != OperationType::kAttachPacks) continue;
    for (const PackUsage& usage : decode_valid_value<std::vector<PackUsage>>(operation.value)) {
      attachment_sequences_[get_pack_key(usage.pack)] = header.slot.sequence;
      if (!bucket_.get_object({get_pack_key(usage.pack)}))
        verdict_.report_violation("lease", "{} attaches the deleted {}", key, get_pack_key(usage.pack));
    }
  }
  const Status status = model_.apply_record(record);
  if (!status) verdict_.report_violation("log-order", "{}: {}", key, status.error().message);
  if (const TimePoint log_time(std::chrono::milliseconds(model_.get_log_time_ms(model_.get_position())));
      log_time > get_time() + clock_tolerances_.early) {
    verdict_.report_violation("log-time", "{} is {} ms ahead", key, to_milliseconds(log_time - get_time()));
  }
  commit_times_[model_.get_position()] = get_time();
  // A wall clock that is ahead does not prolong a lease.
  const uint64_t now_ms = bucket_.get_executor().get_wall_time_ms();
  send_times_ms_[model_.get_position()] = header.time_ms != 0 ? std::min(header.time_ms, now_ms) : now_ms;
}

void StoreAuditor::observe_generation(const LogGeneration& previous) {
  const LogGeneration& generation = root_.generation;
  if (generation.serial == previous.serial && generation.nonce == previous.nonce) return;
  spdlog::info("the root names generation {} with the members {}", generation.serial, generation.members);
  if (generation.is_open()) {
    if (generation.members.size() == 2) record_rare_branch("generation of two members opened");
    if (!opened_generations_.insert({generation.term, generation.nonce}).second) {
      verdict_.report_violation("root-order", "version {} opens a generation again", root_.version);
    }
  }
  // The store and the new generation together have every committed batch.
  Position end_position = stored_positions_.get_highest_position();
  if (generation.is_open() && take_early_batches_) {
    for (const SharedBytes& body : take_early_batches_({generation.term, generation.nonce})) {
      const Segment batch = decode_segment(body).value();
      if (batch.header.get_gap_start() > end_position) {
        return verdict_.report_violation("lost-batch", "version {} of the root skips the positions from {} to {}",
                                         root_.version, end_position, batch.header.get_gap_start());
      }
      end_position = std::max(end_position, batch.get_end_position());
      commit_records(batch);
    }
  }
  if (end_position != model_.get_position()) {
    verdict_.report_violation("lost-batch", "version {} of the root ends a generation at position {}, expected {}",
                              root_.version, end_position, model_.get_position());
  }
}

void StoreAuditor::observe_root(const std::string& body) {
  const Root previous = std::exchange(root_, decode_object<Root>(body).value());
  const Checkpoint& checkpoint = root_.checkpoint;
  spdlog::debug("root version {}: term {} of {}, checkpoint {} at position {}, floor {}", root_.version, root_.term,
                root_.primary_address, checkpoint.id, checkpoint.point.position, root_.get_log_floor());
  const bool switches_generation = root_.generation.serial != previous.generation.serial;
  const bool is_successor = root_.version == previous.version + (switches_generation ? 2 : 1) &&
                            root_.term >= previous.term && root_.stored_format >= previous.stored_format &&
                            root_.get_log_floor() >= previous.get_log_floor() &&
                            (checkpoint == previous.checkpoint || checkpoint.id == previous.checkpoint.id + 1);
  if (previous.database_id != 0 && !is_successor) {
    return verdict_.report_violation("root-order", "version {} does not follow its predecessor", root_.version);
  }
  observe_generation(previous.generation);
  if (root_.term != previous.term) predecessor_address_ = previous.primary_address;
  history_.observe_root(previous, root_, bucket_.get_executor().get_wall_time_ms());
  if (root_.history != previous.history) record_history_releases(previous);
  if (checkpoint == previous.checkpoint) return;
  last_checkpoint_time_ = get_time();
  checkpoint_positions_.push_back(checkpoint.point.position);
  if (checkpoint.point.position != previous.checkpoint.point.position) last_write_checkpoint_time_ = get_time();

  const auto end = segment_ends_.find(checkpoint.point.next_slot);
  if (end == segment_ends_.end() || end->second != checkpoint.point.position) {
    return verdict_.report_violation("checkpoint", "checkpoint {} is not at the end of a segment", checkpoint.id);
  }
  Result<std::set<std::string>> keys = checkpoints_.audit_root(root_);
  if (!keys) return verdict_.report_violation("checkpoint", "checkpoint {}: {}", checkpoint.id, keys.error().message);
  for (const std::string& key : referenced_keys_) {
    if (!keys->contains(key)) release_times_[key] = get_time();
  }
  referenced_keys_ = std::move(*keys);
  history_.observe_checkpoint(root_, checkpoints_.get_catalog());
  for (const auto& [lease, position] : model_.list_leases(checkpoint.point.position)) {
    if (lease.state != Lease::State::kExporting || exported_packs_.contains(lease.id)) continue;
    std::set<PackId>& packs = exported_packs_[lease.id];
    for (const auto& [pack, usage] : checkpoints_.get_catalog().packs) packs.insert(pack);
  }
  while (!needed_segments_.empty() && needed_segments_.begin()->first < root_.get_log_floor()) {
    release_times_[needed_segments_.extract(needed_segments_.begin()).mapped()] = get_time();
  }
}

void StoreAuditor::record_history_releases(const Root& previous) {
  for (const std::string& key : bucket_.get_keys()) {
    if (history_.needs_object(previous, key)) history_release_times_[key] = get_time();
  }
}

bool StoreAuditor::was_in_history(const std::string& key, Duration max_age) const {
  const auto release = history_release_times_.find(key);
  return history_.needs_object(root_, key) ||
         (release != history_release_times_.end() && get_time() - release->second < max_age);
}

void StoreAuditor::observe_deletion(const std::string& key) {
  spdlog::debug("deleted {}", key);
  const std::optional<LogSlot> slot = parse_log_key(key);
  if (key == kRootKey || key == root_backup_key_ || referenced_keys_.contains(key) ||
      (slot && *slot >= root_.checkpoint.point.next_slot)) {
    verdict_.report_violation("deletion", "{} was deleted while the root needs it", key);
  }
  if (attachment_sequences_.contains(key) && attachment_sequences_.at(key) >= root_.get_log_floor()) {
    verdict_.report_violation("lease", "{} was deleted after the commit of its import", key);
  }
  if (history_.needs_object(get_intact_root(), key)) {
    verdict_.report_violation("history", "{} was deleted while the history needs it", key);
  }
  if (const std::optional<PackId> pack = parse_pack_key(key); pack && is_pack_leased(*pack)) {
    verdict_.report_violation("lease", "{} was deleted while an import or an export needs it", key);
  }
  if (const auto release = release_times_.find(key);
      release != release_times_.end() && get_time() < release->second + retention_) {
    verdict_.report_violation("retention", "{} was deleted {} ms after its release", key,
                              to_milliseconds(get_time() - release->second));
  }
}

std::optional<std::string> StoreAuditor::find_garbage(bool is_predecessor_down) const {
  if (root_.checkpoint.point.position != model_.get_position()) return "the log after the newest checkpoint";
  if (!model_.list_leases(model_.get_position()).empty()) return "a lease";
  // Only a clock that was ahead gives a row a later deadline.
  if (model_.has_deadline_before(to_milliseconds((get_time() + 1min).time_since_epoch())))
    return "a row with a deadline";
  const Catalog& catalog = checkpoints_.get_catalog();
  if (!catalog.unreleased_subtrees.empty()) return "the pages of a dropped table";
  uint64_t total_bytes = 0;
  uint64_t live_bytes = 0;
  for (const auto& [pack, usage] : catalog.packs) {
    total_bytes += usage.total_bytes;
    live_bytes += usage.live_bytes;
  }
  if (total_bytes > kMaxSpaceAmplification * live_bytes) {
    return fmt::format("packs of {} bytes with {} live bytes", total_bytes, live_bytes);
  }
  // Young garbage is exempt only after idle cuts have gone on for so long that the garbage of the first is overdue.
  const Duration max_age = kMaxGarbageAgeInRetentions * retention_;
  const bool is_cutting =
      is_predecessor_down && last_checkpoint_time_ - last_write_checkpoint_time_ > kMaxIdleCutInterval + max_age;
  for (const std::string& key : bucket_.get_keys()) {
    if (!is_immutable(key) || referenced_keys_.contains(key)) continue;
    // The history of an idle database shrinks to its newest checkpoint. Idle cuts add only metadata to it.
    if (key == root_.history.held_pack_list_key || key == root_backup_key_ || key == kRootBackupMarkerKey) continue;
    // Each idle cut follows a takeover notice.
    const auto challenge = challenge_times_.find(key);
    if (is_cutting && challenge != challenge_times_.end() && get_time() - challenge->second < max_age) continue;
    if (is_cutting && !parse_pack_key(key) && was_in_history(key, max_age)) continue;
    // An older full catalog goes with the manifest of its checkpoint.
    const std::optional<CheckpointName> name = parse_checkpoint_key(key);
    if (name && referenced_keys_.contains(get_manifest_key(*name))) continue;
    const auto release = release_times_.find(name ? get_manifest_key(*name) : key);
    if (is_cutting && release != release_times_.end() && get_time() - release->second < max_age) continue;
    const std::optional<LogSlot> slot = parse_log_object_key(key);
    if (slot && (*slot >= root_.checkpoint.point.next_slot || is_seal(*bucket_.get_object({key})->body))) continue;
    return key;
  }
  return std::nullopt;
}

}  // namespace fstore::simulation
