#include "admin/copy/standby_store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include "admin/copy/pack_copier.h"
#include "storage/format/copy_claim.h"
#include "storage/format/pack_verifier.h"
#include "storage/format/standby.h"
#include "storage/metadata/history_reader.h"
#include "storage/metadata/object_update.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/root_check.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/confirmed_read.h"

namespace fstore::copy {
namespace {

constexpr Duration kClaimPollInterval = 1s;
constexpr Duration kRootUpdatePollInterval = 5ms;
constexpr size_t kChecksumBytes = sizeof(uint64_t);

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

bool has_intact_envelope(std::string_view body) {
  return std::ranges::any_of(
      std::array{ObjectType::kSegment, ObjectType::kSeal, ObjectType::kManifest, ObjectType::kPageList},
      [&](ObjectType type) { return open_envelope(body, type, UINT8_MAX).has_value(); });
}

// A node that stores a lost segment again may give it another header.
bool have_same_records(const SharedBytes& first_body, const SharedBytes& second_body) {
  const Result<Segment> first = decode_segment(first_body);
  const Result<Segment> second = decode_segment(second_body);
  return first && second && first->header.previous_position == second->header.previous_position &&
         encode_value(first->records) == encode_value(second->records);
}

struct PackObject {
  uint64_t size = 0;
  std::string etag;
};
using PackObjects = absl::btree_map<PackId, PackObject>;

Task<Result<PackObjects>> list_pack_objects(ObjectStore& store) {
  PackObjects objects;
  const auto add_pack = [&](ObjectSummary object) {
    if (const std::optional<PackId> pack = parse_pack_key(object.key))
      objects[*pack] = {object.size, std::move(object.etag)};
    return true;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, {"packs/"}, add_pack));
  co_return objects;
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
    co_return lineage_.refuse("--follow needs stored format 5; run fstore upgrade on --store");
  }
  if (source_root.primary_address.empty() || source_root.is_duplicate_at(source_.get_location())) {
    co_return lineage_.refuse(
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
  Result<StoredObject> stored = co_await read_root_object();
  if (has_error_code(stored, ErrorCode::kNotFound)) {
    const Result<std::optional<std::string>> other_key = co_await find_first_key(store_, {});
    FSTORE_CO_RETURN_IF_ERROR(other_key);
    if (*other_key && **other_key != key) {
      co_return lineage_.refuse(
          fmt::format("--to holds other objects, such as '{}'; choose an empty prefix", **other_key));
    }
    // The next read shows whether this or another root has been stored.
    const Result<std::string> etag = co_await store_.put_object({.key = key, .body = placeholder, .if_absent = true});
    if (has_error_code(etag, ErrorCode::kPermissionDenied)) FSTORE_CO_RETURN_IF_ERROR(etag);
    stored = co_await store_.get_object({key});
    if (!stored && !etag) co_return make_error(ErrorCode::kUnavailable, "{}", etag.error().message);
  }
  FSTORE_CO_RETURN_IF_ERROR(stored);
  root_etag_ = stored->etag;
  if (*stored->body == *placeholder) co_return Status();
  if (decode_object<CopyClaim>(*stored->body)) {
    co_return lineage_.refuse("--to holds another unfinished copy; choose an empty prefix");
  }
  Result<Root> root = decode_object<Root>(*stored->body);
  if (!root) co_return make_error(root.error().code, "object '{}' of --to: {}", key, root.error().message);
  if (!root->primary_address.empty()) {
    co_return lineage_.refuse(fmt::format(
        "--to holds a database that has had a primary, {}, and may have writes of its own; choose an empty prefix",
        root->primary_address));
  }
  if (!is_standby(*root)) co_return lineage_.refuse("--to holds a backup, and no standby; choose an empty prefix");
  root_ = std::move(*root);
  co_return Status();
}

Task<Result<StoredObject>> StandbyStore::read_root_object() {
  return get_object_or_confirm_absence(store_, {std::string(kRootKey), {}, Priority::kControl});
}

Task<Status> StandbyStore::check_root_backups() {
  if (!root_) co_return Status();
  const Root root = *root_;
  const Result<RootBackups> backups = co_await retry_request([&] { return find_root_backups(store_, root); });
  FSTORE_CO_RETURN_IF_ERROR(backups);
  if (!backups->newer_root) co_return Status();
  co_return lineage_.refuse(
      fmt::format("--to has had a primary, {}, although its root is that of a standby; a node that starts there "
                  "restores the root",
                  backups->newer_root->primary_address));
}

Task<Result<Root>> StandbyStore::read_source_root() {
  // The comparison is with a root that was stored before the request.
  const std::optional<Root> known = root_;
  Result<Root> root = co_await retry_request(
      [&] { return read_object<Root>(source_, {std::string(kRootKey), {}, Priority::kControl}); });
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (root->database_id != source_.get_bound_database_id()) {
    co_return lineage_.refuse("another database has replaced the one in --store");
  }
  if (known) FSTORE_CO_RETURN_IF_ERROR(lineage_.check_root(*known, *root));
  co_return root;
}

Task<Status> StandbyStore::load_log_end() {
  if (!root_) co_return Status();
  const Root root = *root_;
  lineage_.extend_log_end(root.checkpoint.point.next_slot, root.checkpoint.point.position);
  const auto visit_segment = [this](const Segment& segment) {
    lineage_.extend_log_end({segment.header.slot.term, segment.header.slot.sequence + 1}, segment.get_end_position());
    return Status();
  };
  const Result<Position> end = co_await retry_request(
      [&] { return replay_log(store_, root, root.checkpoint.point, {}, visit_segment, {Duration()}); });
  // LogShipper replaces a damaged segment.
  if (!is_object_lost(end)) FSTORE_CO_RETURN_IF_ERROR(end);
  co_return Status();
}

Task<Status> StandbyStore::wait_for_claim() {
  while (true) {
    co_await sleep_for(kClaimPollInterval);
    const Result<StoredObject> stored = co_await retry_request([&] { return read_root_object(); });
    if (has_error_code(stored, ErrorCode::kNotFound)) co_return lineage_.refuse("the root of --to was deleted");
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
  lineage_.extend_log_end(root.checkpoint.point.next_slot, root.checkpoint.point.position);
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
  const Status status = co_await reconcile_object(request.key, request.body);
  if (!has_error_code(status, ErrorCode::kNotFound)) co_return status;
  // The collector may free a full store meanwhile.
  const bool is_denied = etag.error().code == ErrorCode::kPermissionDenied;
  co_return make_error(is_denied ? etag.error().code : ErrorCode::kUnavailable, "{}", etag.error().message);
}

// Afterwards the object `key`, which exists, has the contents of `body`.
Task<Status> StandbyStore::reconcile_object(std::string key, SharedBytes body) {
  const Result<StoredObject> stored = co_await store_.get_object({key});
  FSTORE_CO_RETURN_IF_ERROR(stored);
  if (*stored->body == *body || have_same_records(stored->body, body)) co_return Status();
  const std::string stored_key = store_.get_key_namespace().qualify_key(key);
  // A page list is only a hint, which a successor may have written too.
  if (decode_object<PageList>(*stored->body)) co_return Status();
  const bool is_pack = parse_pack_key(key).has_value();
  if (!is_pack && has_intact_envelope(*stored->body)) co_return lineage_.refuse_reused_name(stored_key);
  // The reply may be damaged in transit, and the object may be the seal of a primary.
  if (!is_pack && !co_await is_damage_stored(store_, key, has_intact_envelope)) {
    co_return make_error(ErrorCode::kUnavailable, "object '{}' of --to is corrupted in transit", stored_key);
  }
  FSTORE_CO_RETURN_IF_ERROR(co_await replace_object(store_, {.key = key, .body = body, .if_match_etag = stored->etag}));
  const Result<StoredObject> replaced = co_await store_.get_object({key});
  FSTORE_CO_RETURN_IF_ERROR(replaced);
  if (*replaced->body != *body) {
    co_return make_error(ErrorCode::kUnavailable, "--to returns other bytes for '{}' than were written", stored_key);
  }
  spdlog::info("replaced '{}' of --to, which differed from that of the source", stored_key);
  co_return Status();
}

// The directory ends a pack, and has the checksums of its pages.
Task<bool> StandbyStore::has_source_directory(PackId pack, SharedBytes body) {
  const ByteRange range{body->size() - kChecksumBytes, kChecksumBytes};
  const Result<StoredObject> checksum = co_await source_.get_object({get_pack_key(pack), range});
  co_return checksum && body->ends_with(*checksum->body);
}

Task<Status> StandbyStore::list_packs(std::string prefix) {
  const auto add_pack = [this](const ObjectSummary& object) {
    if (const std::optional<PackId> pack = parse_pack_key(object.key)) listed_packs_.insert(*pack);
    return true;
  };
  co_return co_await retry_request([&] { return visit_objects(store_, {prefix}, add_pack); });
}

Task<Status> StandbyStore::compare_packs(std::vector<PackUsage> packs) {
  if (packs.empty()) co_return Status();
  const Result<PackObjects> own = co_await retry_request([&] { return list_pack_objects(store_); });
  FSTORE_CO_RETURN_IF_ERROR(own);
  const Result<PackObjects> source = co_await retry_request([&] { return list_pack_objects(source_); });
  FSTORE_CO_RETURN_IF_ERROR(source);
  // Different ETags prove nothing, since they depend on the store and its encryption.
  std::erase_if(packs, [&](const PackUsage& usage) {
    if (!own->contains(usage.pack) || !source->contains(usage.pack)) return true;
    const PackObject& object = own->at(usage.pack);
    return object.size < kChecksumBytes || (!object.etag.empty() && object.etag == source->at(usage.pack).etag);
  });
  co_return co_await inspect::run_concurrently(packs.size(), concurrency_, [&](size_t index) {
    return retry_request([&, index] { return compare_pack(packs[index], own->at(packs[index].pack).size); });
  });
}

Task<Status> StandbyStore::compare_pack(PackUsage usage, uint64_t object_bytes) {
  const GetRequest request{get_pack_key(usage.pack), ByteRange{object_bytes - kChecksumBytes, kChecksumBytes}};
  const Result<StoredObject> own_checksum = co_await store_.get_object(request);
  const Result<StoredObject> source_checksum = co_await source_.get_object(request);
  if (own_checksum && source_checksum && *own_checksum->body == *source_checksum->body) co_return Status();
  const Result<VerifiedBody> own = co_await read_pack(store_, usage.pack, usage.total_bytes);
  const Result<VerifiedBody> source = co_await read_pack(source_, usage.pack, usage.total_bytes);
  if (is_object_lost(own) || is_object_lost(source)) co_return Status();
  FSTORE_CO_RETURN_IF_ERROR(own);
  FSTORE_CO_RETURN_IF_ERROR(source);
  if (*own->body == *source->body) co_return Status();
  co_return lineage_.refuse_reused_name(store_.get_key_namespace().qualify_key(request.key));
}

Task<Status> StandbyStore::copy_packs(std::vector<PackUsage> packs) {
  co_return co_await inspect::run_concurrently(packs.size(), concurrency_,
                                               [&](size_t index) { return copy_known_pack(*this, packs[index]); });
}

Task<Result<uint32_t>> StandbyStore::copy_pack(PackId pack, std::optional<uint32_t> total_bytes) {
  const std::string key = get_pack_key(pack);
  if (listed_packs_.erase(pack) > 0) {
    // An earlier run may have copied a pack of another history, which the source has replaced since.
    const Result<VerifiedBody> kept = co_await read_pack(store_, pack, total_bytes);
    if (kept && co_await has_source_directory(pack, kept->body)) co_return kept->total_bytes;
  }
  const Result<VerifiedBody> source = co_await retry_request([&] { return read_pack(source_, pack, total_bytes); });
  if (!source) co_return make_error(source.error().code, "'{}' of the source: {}", key, source.error().message);
  FSTORE_CO_RETURN_IF_ERROR(co_await write_object(key, source->body));
  FSTORE_CO_RETURN_IF_ERROR(co_await retry_request([&] { return reconcile_object(key, source->body); }));
  co_return source->total_bytes;
}

Task<Result<StandbyStore::VerifiedBody>> StandbyStore::read_pack(ObjectStore& store, PackId pack,
                                                                 std::optional<uint32_t> total_bytes) {
  const Result<StoredObject> object = co_await store.get_object({get_pack_key(pack)});
  FSTORE_CO_RETURN_IF_ERROR(object);
  const PackUsage usage{pack, total_bytes ? *total_bytes : find_directory_offset(*object->body)};
  const inspect::PackCheck check =
      co_await start_pack_check(*verifiers_[pack % verifiers_.size()], object->body, usage);
  if (!check.problems.empty()) co_return make_error(ErrorCode::kCorrupt, "{}", check.problems.front());
  co_return VerifiedBody{object->body, usage.total_bytes};
}

}  // namespace fstore::copy
