#include "admin/copy/destination.h"

#include "storage/format/copy_claim.h"
#include "storage/metadata/etag_form.h"
#include "storage/metadata/stored_objects.h"

namespace fstore::copy {
namespace {

using inspect::retry_while_unavailable;

// Each generation of copies has its own range of terms and of table ids. Runs use the upper half of the source's terms.
constexpr uint64_t kTermRange = uint64_t{1} << 22;
constexpr TableId kTableIdRange = kTermRange * kImportTableCount;
constexpr Position kMaxFirstPosition = (Position{1} << 53) - 2 * kMinCopyPositionGap;
constexpr size_t kShardEntryCount = 16384;
constexpr size_t kConcurrency = 32;
constexpr size_t kDeletionsPerClaimCheck = 8 * kConcurrency;

uint64_t get_next_range(uint64_t value, uint64_t range) { return (value / range + 1) * range; }

template <typename... Arguments>
tl::unexpected<Error> make_refusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kPreconditionFailed, "--to {}; choose an empty prefix",
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename T>
Task<Result<T>> read_with_etag(ObjectStore& store, std::string_view key, std::string& etag) {
  return read_object<T>(store, {std::string(key)}, &etag, inspect::kMaxCorruptReadCount);
}

Task<Status> write_and_compare(ObjectStore& store, const std::string& key, const SharedBytes& body) {
  FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object({key, body}));
  const Result<StoredObject> stored = co_await store.get_object({key});
  FSTORE_CO_RETURN_IF_ERROR(stored);
  if (*stored->body == *body) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "--to returns other bytes for '{}' than were written", key);
}

}  // namespace

Task<Status> write_verified_object(ObjectStore& store, std::string key, SharedBytes body, Duration retry_timeout) {
  co_return co_await retry_while_unavailable(retry_timeout, [&] { return write_and_compare(store, key, body); });
}

Task<Status> Destination::claim_prefix(Root source) {
  source_ = std::move(source);
  // The root is read first: if another run publishes and deletes during the listing, this one cannot publish.
  FSTORE_CO_RETURN_IF_ERROR(co_await retry_while_unavailable(retry_timeout_, [&] { return check_root(); }));
  FSTORE_CO_RETURN_IF_ERROR(co_await retry_while_unavailable(retry_timeout_, [&] { return write_claim(); }));
  co_return co_await retry_while_unavailable(retry_timeout_, [&] { return list_objects(); });
}

Task<Status> Destination::check_root() {
  std::string etag;
  Result<Root> root = co_await read_with_etag<Root>(store_, kRootKey, etag);
  if (has_error_code(root, ErrorCode::kNotFound)) co_return Status();
  if (has_error_code(root, ErrorCode::kCorrupt)) co_return make_refusal("holds an invalid {}", root.error().message);
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (root->origins.empty() || root->origins.back().database_id != source_.database_id) {
    co_return make_refusal("holds database {:016x}, which fstore copy did not make from database {:016x}",
                           root->database_id, source_.database_id);
  }
  if (!root->primary_address.empty()) {
    co_return make_refusal("holds a copy that has had a primary, {}, and may have writes of its own",
                           root->primary_address);
  }
  previous_root_ = std::move(*root);
  root_etag_ = std::move(etag);
  co_return Status();
}

Task<Status> Destination::write_claim() {
  std::string etag;
  const Result<CopyClaim> previous = co_await read_with_etag<CopyClaim>(store_, kCopyClaimKey, etag);
  if (has_error_code(previous, ErrorCode::kCorrupt))
    co_return make_refusal("holds an invalid {}", previous.error().message);
  if (!has_error_code(previous, ErrorCode::kNotFound)) FSTORE_CO_RETURN_IF_ERROR(previous);
  if (previous && previous->source_database_id != source_.database_id) {
    co_return make_refusal("holds an unfinished copy of database {:016x}", previous->source_database_id);
  }
  if (!previous && !previous_root_) {
    const Result<ObjectListing> listing = co_await store_.list_objects("", std::nullopt);
    FSTORE_CO_RETURN_IF_ERROR(listing);
    for (const ObjectSummary& object : listing->objects) {
      if (!object.key.empty()) co_return make_refusal("holds other objects, such as '{}'", object.key);
    }
  }
  uint64_t run_count = previous ? previous->run_count : 0;
  if (previous_root_) run_count = std::max(run_count, previous_root_->checkpoint_terms.back() % (kTermRange / 2));
  const CopyClaim claim{source_.database_id, run_count + 1, random_()};
  own_term_ =
      static_cast<Term>(get_next_range(source_.term, kTermRange) - kTermRange / 2 + claim.run_count % (kTermRange / 2));
  claim_ = share_bytes(encode_object(claim));
  std::optional<std::string> expected_etag;
  if (previous) expected_etag = etag;
  co_return co_await replace_object(std::string(kCopyClaimKey), expected_etag, claim_);
}

Task<Status> Destination::check_claim() {
  std::string etag;
  const Result<CopyClaim> claim = co_await retry_while_unavailable(
      retry_timeout_, [&] { return read_with_etag<CopyClaim>(store_, kCopyClaimKey, etag); });
  FSTORE_CO_RETURN_IF_ERROR(claim);
  if (encode_object(*claim) == *claim_) co_return Status();
  co_return make_error(ErrorCode::kPreconditionFailed, "a later fstore copy has taken over --to");
}

Task<Status> Destination::list_objects() {
  unneeded_keys_.clear();
  FSTORE_CO_RETURN_IF_ERROR(co_await inspect::visit_objects(store_, "", [&](ObjectSummary object) {
    if (const std::optional<PackId> pack = parse_pack_key(object.key)) pack_sizes_[*pack] = object.size;
    // A follower that has read the previous copy has sampled its keys.
    if (parse_checkpoint_key(object.key) || is_hot_set_key(object.key)) unneeded_keys_.push_back(std::move(object.key));
    return true;
  }));
  if (!previous_root_) co_return Status();
  Result<Catalog> catalog = co_await read_catalog(store_, *previous_root_);
  // Without it, every pack is verified again.
  if (!catalog && inspect::is_damage(catalog.error())) co_return Status();
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  previous_packs_ = std::move(catalog->packs);
  co_return Status();
}

std::optional<uint64_t> Destination::find_pack_size(PackId pack) const {
  const auto entry = pack_sizes_.find(pack);
  return entry != pack_sizes_.end() ? std::optional(entry->second) : std::nullopt;
}

const PackUsage* Destination::find_previous_pack(PackId pack) const {
  const auto entry = previous_packs_.find(pack);
  return entry != previous_packs_.end() ? &entry->second : nullptr;
}

// The gap is random, so that two copies of one source do not accept each other's tokens either.
Result<Root> Destination::make_root(const Checkpoint& source_checkpoint) {
  const LogPoint& source_point = source_checkpoint.point;
  const auto term = static_cast<Term>(get_next_range(source_.term, kTermRange));
  const LogPoint point{.position = source_point.position + kMinCopyPositionGap + random_() % kMinCopyPositionGap,
                       .next_slot = {term + 1, 0},
                       .schema_epoch = source_point.schema_epoch,
                       .next_table_id = get_next_range(source_point.next_table_id, kTableIdRange)};
  if (point.position > kMaxFirstPosition || term > kMaxLeaseId ||
      point.next_table_id > get_first_import_table(kMaxLeaseId)) {
    return make_error(ErrorCode::kUnsupported,
                      "the source is the last of {} generations of copies; use fstore export and fstore import",
                      source_.origins.size());
  }
  Root root{.database_id = random_(),
            .term = term,
            .checkpoint = {1, point},
            .catalog_checkpoint_id = 1,
            .checkpoint_terms = {own_term_},
            .stored_format = kNewestStoredFormat,
            .history_window_ms = source_.history_window_ms,
            .origins = source_.origins};
  root.origins.push_back({source_.database_id, source_point.position, point.position, point.next_slot.term});
  return root;
}

Task<Result<Root>> Destination::publish_catalog(Catalog catalog) {
  Result<Root> root = make_root(catalog.checkpoint);
  FSTORE_CO_RETURN_IF_ERROR(root);
  catalog.checkpoint = root->checkpoint;
  catalog.leases.clear();
  FSTORE_CO_RETURN_IF_ERROR(co_await write_checkpoint(catalog, *root));
  FSTORE_CO_RETURN_IF_ERROR(co_await check_claim());
  const SharedBytes body = share_bytes(encode_object(*root));
  FSTORE_CO_RETURN_IF_ERROR(co_await retry_while_unavailable(
      retry_timeout_, [&] { return replace_object(std::string(kRootKey), root_etag_, body); }));
  for (const auto& [pack, size] : pack_sizes_) {
    if (!catalog.packs.contains(pack)) unneeded_keys_.push_back(get_pack_key(pack));
  }
  co_return root;
}

Task<Status> Destination::write_checkpoint(const Catalog& catalog, Root& root) {
  const CheckpointName name = root.get_checkpoint_name(root.checkpoint.id);
  std::vector<PutRequest> objects;
  for (const Manifest& shard : catalog.split_into_shards(kShardEntryCount)) {
    objects.push_back({get_catalog_shard_key(name, root.catalog_shard_count++), share_bytes(encode_object(shard))});
  }
  // Every retained checkpoint has these two. No node has a state before this one, to which it could apply them.
  objects.push_back({get_manifest_key(name), share_bytes(encode_object(Manifest{catalog.checkpoint}))});
  objects.push_back({get_page_list_key(name), share_bytes(encode_object(PageList()))});
  // If the claim was deleted, an interrupted run may have used the same names.
  for (const PutRequest& object : objects) std::erase(unneeded_keys_, object.key);
  co_return co_await inspect::run_concurrently(objects.size(), kConcurrency, [&](size_t index) {
    return write_verified_object(store_, objects[index].key, objects[index].body, retry_timeout_);
  });
}

Task<Status> Destination::replace_object(std::string key, std::optional<std::string> etag, SharedBytes body) {
  Result<std::string> result;
  for (const EtagForm form : {EtagForm::kAsReturned, EtagForm::kUnquoted}) {
    PutRequest request{.key = key, .body = body, .if_absent = !etag};
    if (etag) request.if_match_etag = format_etag(*etag, form);
    result = co_await store_.put_object(std::move(request));
    if (!has_error_code(result, ErrorCode::kPreconditionFailed)) break;
    const Result<StoredObject> stored = co_await store_.get_object({key});
    FSTORE_CO_RETURN_IF_ERROR(stored);
    if (*stored->body == *body) co_return Status();  // An earlier attempt took effect.
    if (stored->etag != etag) {
      co_return make_error(ErrorCode::kPreconditionFailed, "a primary or another fstore copy has changed '{}' in --to",
                           key);
    }
  }
  FSTORE_CO_RETURN_IF_ERROR(result);
  co_return Status();
}

// They were listed before the root was written, so none belongs to a primary that has started since.
Task<Result<size_t>> Destination::delete_unneeded_objects() {
  for (std::span<const std::string> keys = unneeded_keys_; !keys.empty();) {
    FSTORE_CO_RETURN_IF_ERROR(co_await check_claim());
    const size_t count = std::min(keys.size(), kDeletionsPerClaimCheck);
    FSTORE_CO_RETURN_IF_ERROR(co_await inspect::run_concurrently(count, kConcurrency, [&](size_t index) {
      return retry_while_unavailable(retry_timeout_, [this, &key = keys[index]] { return store_.delete_object(key); });
    }));
    keys = keys.subspan(count);
  }
  co_return unneeded_keys_.size();
}

}  // namespace fstore::copy
