#include "admin/copy/standby_store.h"

#include <absl/cleanup/cleanup.h>

#include "admin/copy/pack_copier.h"
#include "storage/format/copy_claim.h"
#include "storage/format/standby.h"
#include "storage/metadata/history_reader.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/root_check.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::copy {
namespace {

constexpr Duration kClaimPollInterval = 1s;
constexpr Duration kRootUpdatePollInterval = 5ms;

// Removes everything that names the source's nodes, and its history, which the standby lacks.
Root make_standby_root(Root root) {
  root.location = get_standby_location(root);
  root.primary_address.clear();
  root.primary_nonce = 0;
  root.log_nodes = {};
  root.generation = {};
  root.floor_batch = {};
  root.history = {};
  root.ages = {};
  return root;
}

Task<Status> copy_known_pack(StandbyStore& standby, PackUsage usage) {
  co_return (co_await standby.copy_pack(usage.pack, usage.total_bytes)).map([](uint32_t /*total_bytes*/) {});
}

}  // namespace

StandbyStore::StandbyStore(ObjectStore& store, ObjectStore& source, Duration retry_timeout, size_t concurrency,
                           std::vector<Executor*> verifiers)
    : store_(store),
      source_(source),
      retry_timeout_(retry_timeout),
      concurrency_(concurrency),
      verifiers_(std::move(verifiers)) {
  errors_.mark_started();
}

Task<Status> StandbyStore::open(Root source_root) {
  if (source_root.stored_format < StoredFormat::k5) {
    co_return make_error(ErrorCode::kInvalidArgument, "--follow needs stored format 5; run fstore upgrade on --store");
  }
  if (source_root.primary_address.empty() || source_root.is_duplicate_at(source_.get_location())) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--follow needs a source that has had a primary, and --store is a backup, a standby or a "
                         "duplicate without one");
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await retry_request([&] { return claim_prefix(source_root); }));
  store_.bind_database(source_root.database_id, source_root.key_namespace);
  errors_.set_key_namespace(source_root.key_namespace);
  FSTORE_CO_RETURN_IF_ERROR(co_await check_root_backups());
  co_return (co_await read_source_root()).map([](const Root& /*root*/) {});
}

Task<Status> StandbyStore::claim_prefix(Root source_root) {
  const std::string key(kRootKey);
  const SharedBytes placeholder = share_bytes(encode_object(CopyClaim{
      .source_database_id = source_root.get_public_id(source_root.location), .nonce = source_root.key_namespace.id}));
  Result<StoredObject> stored = co_await store_.get_object({key});
  if (has_error_code(stored, ErrorCode::kNotFound)) {
    const Result<std::optional<std::string>> other_key = co_await find_first_key(store_, {});
    FSTORE_CO_RETURN_IF_ERROR(other_key);
    if (*other_key && **other_key != key) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "--to holds other objects, such as '{}'; choose an empty prefix", **other_key);
    }
    FSTORE_CO_RETURN_IF_ERROR(co_await write_object(key, placeholder));
    stored = co_await store_.get_object({key});
  }
  FSTORE_CO_RETURN_IF_ERROR(stored);
  root_etag_ = stored->etag;
  if (*stored->body == *placeholder) co_return Status();
  if (decode_object<CopyClaim>(*stored->body)) {
    co_return make_error(ErrorCode::kInvalidArgument, "--to holds another unfinished copy; choose an empty prefix");
  }
  Result<Root> root = decode_object<Root>(*stored->body);
  if (!root) co_return make_error(root.error().code, "object '{}' of --to: {}", key, root.error().message);
  if (!root->primary_address.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--to holds a database that has had a primary, {}, and may have writes of its own; choose an "
                         "empty prefix",
                         root->primary_address);
  }
  if (!is_standby(*root)) {
    co_return make_error(ErrorCode::kInvalidArgument, "--to holds a backup, and no standby; choose an empty prefix");
  }
  root_ = std::move(*root);
  co_return Status();
}

Task<Status> StandbyStore::check_root_backups() {
  if (!root_) co_return Status();
  const Root root = *root_;
  const Result<RootBackups> backups = co_await retry_request([&] { return find_root_backups(store_, root); });
  FSTORE_CO_RETURN_IF_ERROR(backups);
  if (!backups->newer_root) co_return Status();
  co_return make_error(ErrorCode::kInvalidArgument,
                       "--to has had a primary, {}, although its root is that of a standby; a node that starts there "
                       "restores the root",
                       backups->newer_root->primary_address);
}

Task<Result<Root>> StandbyStore::read_source_root() {
  // The comparison is with a root that was stored before the request.
  const std::optional<Root> known = root_;
  Result<Root> root = co_await retry_request(
      [&] { return read_object<Root>(source_, {std::string(kRootKey), {}, Priority::kControl}); });
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (root->database_id != source_.get_bound_database_id()) {
    co_return make_error(ErrorCode::kInvalidArgument, "another database has replaced the one in --store");
  }
  if (!known) co_return root;
  if (!is_standby_of(*known, *root)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--to holds a standby of another database, {:016x}, or of this one before a repair that lost "
                         "writes; start a primary on the standby, or choose an empty prefix",
                         known->get_public_id(known->location));
  }
  const uint64_t id = known->checkpoint.id;
  if (root->term < known->term || root->checkpoint.id < id || root->get_log_floor() < known->get_log_floor() ||
      (root->retains_checkpoint(id) && root->get_checkpoint_name(id) != known->get_checkpoint_name(id))) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the source was rolled back: it lacks checkpoint {} or term {} of the standby; start a "
                         "primary on the standby, or choose an empty prefix",
                         id, known->term);
  }
  co_return root;
}

Task<Status> StandbyStore::load_log_end() {
  if (!root_) co_return Status();
  const Root root = *root_;
  extend_log_end(root.checkpoint.point.next_slot, root.checkpoint.point.position);
  const auto visit_segment = [this](const Segment& segment) {
    extend_log_end({segment.header.slot.term, segment.header.slot.sequence + 1}, segment.get_end_position());
    return Status();
  };
  const Result<Position> end = co_await retry_request(
      [&] { return replay_log(store_, root, root.checkpoint.point, {}, visit_segment, {Duration()}); });
  // A resynchronization replaces a damaged log.
  if (!is_object_lost(end)) FSTORE_CO_RETURN_IF_ERROR(end);
  co_return Status();
}

void StandbyStore::extend_log_end(LogSlot next_slot, Position position) {
  log_end_slot_ = std::max(log_end_slot_, next_slot);
  log_end_position_ = std::max(log_end_position_, position);
}

// A later term continues from the end of the stored log, unless the store has lost that end.
Status StandbyStore::check_source_point(LogSlot slot, Position position) const {
  const bool is_earlier = slot.sequence < log_end_slot_.sequence || position < log_end_position_;
  return slot.term > log_end_slot_.term && is_earlier ? make_lost_log_error(position) : Status();
}

Status StandbyStore::check_source_gap(PositionGap gap) const {
  return gap.start < log_end_position_ && log_end_position_ < gap.end ? make_lost_log_error(gap.start) : Status();
}

Status StandbyStore::make_lost_log_error(Position source_position) const {
  return make_error(ErrorCode::kInvalidArgument,
                    "the source was rolled back or has lost the end of its log: it has continued from position {}, "
                    "and lacks segments of the standby, which has position {}; start a primary on the standby, or "
                    "choose an empty prefix",
                    source_position, log_end_position_);
}

Task<Status> StandbyStore::wait_for_claim() {
  while (true) {
    co_await sleep_for(kClaimPollInterval);
    const Result<StoredObject> stored =
        co_await retry_request([&] { return store_.get_object({std::string(kRootKey), {}, Priority::kControl}); });
    if (has_error_code(stored, ErrorCode::kNotFound)) {
      co_return make_error(ErrorCode::kInvalidArgument, "the root of --to was deleted");
    }
    FSTORE_CO_RETURN_IF_ERROR(stored);
    if (const Result<Root> root = decode_object<Root>(*stored->body); root && !root->primary_address.empty()) {
      co_return Status();
    }
  }
}

Task<Status> StandbyStore::raise_term(Term term) {
  if (!root_ || root_->term >= term) co_return Status();
  co_return co_await replace_root(term, std::nullopt);
}

Task<Status> StandbyStore::publish_checkpoint(Root root) {
  const Term term = root.term;
  return replace_root(term, std::move(root));
}

Task<Status> StandbyStore::replace_root(Term term, std::optional<Root> source_root) {
  while (std::exchange(is_replacing_root_, true)) co_await sleep_for(kRootUpdatePollInterval);
  const absl::Cleanup end_update = [this] { is_replacing_root_ = false; };
  Root root = source_root ? make_standby_root(std::move(*source_root)) : root_.value_or(Root());
  root.term = std::max(term, root_ ? root_->term : 0);
  root.version = root_ ? root_->version : 0;
  if (root_ && encode_object(root) == encode_object(*root_)) co_return Status();
  ++root.version;
  FSTORE_CHECK(root.is_valid());
  co_return co_await retry_request([&] { return try_replace_root(root); });
}

Task<Status> StandbyStore::try_replace_root(const Root& root) {
  const Status status = co_await overwrite_root(store_, root, root_etag_);
  // An earlier attempt may have taken effect.
  if (!status && status.error().code != ErrorCode::kPreconditionFailed) co_return status;
  std::string etag;
  const Result<Root> stored =
      co_await read_object<Root>(store_, {std::string(kRootKey), {}, Priority::kControl}, &etag);
  FSTORE_CO_RETURN_IF_ERROR(stored);
  if (encode_object(*stored) != encode_object(root)) {
    co_return make_error(ErrorCode::kPreconditionFailed, "a primary or another fstore copy has changed '{}' in --to",
                         kRootKey);
  }
  root_ = root;
  root_etag_ = std::move(etag);
  extend_log_end(root.checkpoint.point.next_slot, root.checkpoint.point.position);
  co_return Status();
}

Task<Status> StandbyStore::write_object(std::string key, SharedBytes body, Priority priority) {
  const PutRequest request{.key = std::move(key), .body = std::move(body), .if_absent = true, .priority = priority};
  const auto write_once = [&] { return try_write_object(request); };
  co_return co_await inspect::retry_while_unavailable(retry_timeout_, write_once);
}

Task<Status> StandbyStore::try_write_object(PutRequest request) {
  const Result<std::string> etag = co_await store_.put_object(request);
  if (etag) co_return Status();
  // A store that refuses the condition before it has read the body can close the connection instead of replying.
  const Status status = co_await compare_object(request.key, request.body);
  if (!has_error_code(status, ErrorCode::kNotFound)) co_return status;
  // The collector may free a full store meanwhile.
  const bool is_denied = etag.error().code == ErrorCode::kPermissionDenied;
  co_return make_error(is_denied ? etag.error().code : ErrorCode::kUnavailable, "{}", etag.error().message);
}

Task<Status> StandbyStore::compare_object(std::string key, SharedBytes body) {
  // A reply may be damaged in transit.
  for (int read_count = 0; read_count < inspect::kMaxCorruptReadCount; ++read_count) {
    const Result<StoredObject> stored = co_await store_.get_object({key});
    FSTORE_CO_RETURN_IF_ERROR(stored);
    if (*stored->body == *body) co_return Status();
  }
  co_return make_error(ErrorCode::kPreconditionFailed, "object '{}' of --to differs from that of the source",
                       store_.get_key_namespace().qualify_key(key));
}

Task<Status> StandbyStore::list_packs(std::string prefix) {
  const auto add_pack = [this](const ObjectSummary& object) {
    if (const std::optional<PackId> pack = parse_pack_key(object.key)) listed_packs_.insert(*pack);
    return true;
  };
  co_return co_await retry_request([&] { return visit_objects(store_, {prefix}, add_pack); });
}

Task<Status> StandbyStore::copy_packs(std::vector<PackUsage> packs) {
  co_return co_await inspect::run_concurrently(packs.size(), concurrency_,
                                               [&](size_t index) { return copy_known_pack(*this, packs[index]); });
}

Task<Result<uint32_t>> StandbyStore::copy_pack(PackId pack, std::optional<uint32_t> total_bytes) {
  const std::string key = get_pack_key(pack);
  if (listed_packs_.erase(pack) > 0) {
    if (const Result<VerifiedBody> kept = co_await read_pack(store_, pack, total_bytes)) co_return kept->total_bytes;
  }
  const Result<VerifiedBody> source = co_await retry_request([&] { return read_pack(source_, pack, total_bytes); });
  if (!source) co_return make_error(source.error().code, "'{}' of the source: {}", key, source.error().message);
  FSTORE_CO_RETURN_IF_ERROR(co_await write_object(key, source->body));
  FSTORE_CO_RETURN_IF_ERROR(co_await retry_request([&] { return compare_object(key, source->body); }));
  co_return source->total_bytes;
}

Task<Result<StandbyStore::VerifiedBody>> StandbyStore::read_pack(ObjectStore& store, PackId pack,
                                                                 std::optional<uint32_t> total_bytes) {
  const Result<StoredObject> object = co_await store.get_object({get_pack_key(pack)});
  FSTORE_CO_RETURN_IF_ERROR(object);
  const PackUsage usage{pack, total_bytes ? *total_bytes : inspect::find_directory_offset(*object->body)};
  const inspect::PackCheck check =
      co_await start_pack_check(*verifiers_[pack % verifiers_.size()], object->body, usage);
  if (!check.problems.empty()) co_return make_error(ErrorCode::kCorrupt, "{}", check.problems.front());
  co_return VerifiedBody{object->body, usage.total_bytes};
}

}  // namespace fstore::copy
