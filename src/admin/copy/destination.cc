#include "admin/copy/destination.h"

#include <ranges>

#include "engine/prewarm/hot_set.h"
#include "storage/format/standby.h"
#include "storage/metadata/etag_form.h"
#include "storage/metadata/format_upgrade.h"
#include "storage/metadata/stored_objects.h"
#include "storage/object_store/listing.h"

namespace fstore::copy {
namespace {

using inspect::retry_while_unavailable;

// Each generation of copies has its own range of terms and of table ids. Runs use the upper half of the source's terms.
constexpr uint64_t kTermRange = uint64_t{1} << 22;
constexpr size_t kConcurrency = 32;
constexpr size_t kDeletionsPerClaimCheck = 8 * kConcurrency;
constexpr Duration kDamageTimeout = 10s;
// Above the number of unfinished runs that a lost claim may have counted.
constexpr uint64_t kUnknownRunCount = 1024;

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

// Fails with kUnavailable unless the stored bytes of `key`, whose reads were corrupt, decode as none of `Types`.
template <typename... Types>
Task<Status> confirm_damage(ObjectStore& store, std::string_view key) {
  const auto is_intact = [](std::string_view body) { return (decode_object<Types>(body).has_value() || ...); };
  if (co_await is_damage_stored(store, std::string(key), is_intact)) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "object '{}' of --to is corrupted in transit", key);
}

Task<Result<CopyClaim>> read_claim(ObjectStore& store) {
  std::string etag;
  Result<CopyClaim> claim = co_await read_with_etag<CopyClaim>(store, kCopyClaimKey, etag);
  if (has_error_code(claim, ErrorCode::kCorrupt))
    FSTORE_CO_RETURN_IF_ERROR(co_await confirm_damage<CopyClaim>(store, kCopyClaimKey));
  co_return claim;
}

struct DatabasePosition {
  uint64_t database_id;
  Position position;
};

// Follows the origins of a copy without writes, whose id and position change with each run that updates it.
DatabasePosition find_last_write(const Root& root, Position position) {
  DatabasePosition write{root.database_id, position};
  for (const CopyOrigin& origin : std::views::reverse(root.origins)) {
    if (write.position != origin.first_position) break;
    write = {origin.database_id, origin.source_position};
  }
  return write;
}

DatabasePosition find_initial_write(const Root& root) {
  return find_last_write(root, root.origins.empty() ? 0 : root.origins.back().first_position);
}

std::string get_verified_pack_list_key(Term term) {
  const std::string key = get_manifest_key({term, 1});
  return key.substr(0, key.rfind('.')) + ".verified";
}

Task<Result<std::string>> write_and_compare(ObjectStore& store, const std::string& key, const SharedBytes& body) {
  FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object({key, body}));
  const Result<StoredObject> stored = co_await store.get_object({key});
  FSTORE_CO_RETURN_IF_ERROR(stored);
  if (*stored->body == *body) co_return stored->etag;
  co_return make_error(ErrorCode::kUnavailable, "--to returns other bytes for '{}' than were written",
                       store.get_key_namespace().qualify_key(key));
}

Task<Status> write_metadata_object(ObjectStore& store, std::string key, SharedBytes body, Duration retry_timeout) {
  FSTORE_CO_RETURN_IF_ERROR(co_await write_verified_object(store, std::move(key), std::move(body), retry_timeout));
  co_return Status();
}

// MinIO deletes an object with unreadable metadata only after an unconditional PUT has replaced it. An empty object is
// no valid claim, so a late duplicate of that PUT has the effect of a late deletion.
Task<Status> delete_undeliverable_claim(ObjectStore& store) {
  const std::string key(kCopyClaimKey);
  const Status status = co_await store.delete_object(key);
  if (!has_error_code(status, ErrorCode::kUnavailable)) co_return status;
  const SharedBytes empty_body = share_bytes(std::string());
  FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object({key, empty_body}));
  co_return co_await store.delete_object(key);
}

}  // namespace

uint64_t hash_etag(const std::string& etag) { return compute_hash(format_etag(etag, EtagForm::kUnquoted)); }

Task<Result<std::string>> write_verified_object(ObjectStore& store, std::string key, SharedBytes body,
                                                Duration retry_timeout) {
  co_return co_await retry_while_unavailable(retry_timeout, [&] { return write_and_compare(store, key, body); });
}

Task<Status> Destination::claim_prefix(Root source, Checkpoint checkpoint, bool allows_earlier_position) {
  source_ = std::move(source);
  allows_earlier_position_ = allows_earlier_position;
  DatabasePosition write{source_.database_id, checkpoint.point.position};
  // A copy that has had a primary is a database of its own, even at its first position.
  if (source_.primary_address.empty()) write = find_last_write(source_, write.position);
  writer_id_ = write.database_id;
  // Each run that updates a backup writes checkpoint 1, in a higher term.
  const bool is_source_backup = source_.primary_address.empty() && !source_.origins.empty();
  state_ = {source_.key_namespace, is_source_backup ? source_.checkpoint_terms.back() : checkpoint.id, write.position};

  FSTORE_CO_RETURN_IF_ERROR(co_await retry_while_unavailable(retry_timeout_, [&] { return check_root(); }));
  FSTORE_CO_RETURN_IF_ERROR(co_await retry_while_unavailable(retry_timeout_, [&] { return write_claim(); }));
  // A primary or an earlier run may have written a root meanwhile. After a later one, this run cannot publish.
  FSTORE_CO_RETURN_IF_ERROR(co_await retry_while_unavailable(retry_timeout_, [&] { return check_root(); }));
  FSTORE_CO_RETURN_IF_ERROR(co_await retry_while_unavailable(retry_timeout_, [&] { return list_objects(); }));
  if (root_etag_ || has_other_objects_) co_return Status();
  co_return co_await retry_while_unavailable(retry_timeout_, [&] { return write_placeholder(); });
}

// MinIO applies a conditional PUT to an absent object, so the primary of a deleted database could restore its root.
Task<Status> Destination::write_placeholder() {
  const Result<std::string> etag = co_await replace_object(std::string(kRootKey), std::nullopt, claim_);
  if (!has_error_code(etag, ErrorCode::kPreconditionFailed))
    co_return etag.map([&](const std::string& value) { root_etag_ = value; });
  FSTORE_CO_RETURN_IF_ERROR(co_await check_root());
  co_return co_await list_objects();
}

Task<Status> Destination::check_root() {
  std::string etag;
  Result<Root> root = co_await read_with_etag<Root>(store_, kRootKey, etag);
  if (has_error_code(root, ErrorCode::kNotFound)) co_return Status();
  if (has_error_code(root, ErrorCode::kCorrupt)) {
    const Result<CopyClaim> placeholder = co_await read_with_etag<CopyClaim>(store_, kRootKey, etag);
    if (has_error_code(placeholder, ErrorCode::kCorrupt)) {
      FSTORE_CO_RETURN_IF_ERROR((co_await confirm_damage<Root, CopyClaim>(store_, kRootKey)));
      co_return make_refusal("holds an invalid {}", root.error().message);
    }
    co_return placeholder.map([&](const CopyClaim&) { root_etag_ = std::move(etag); });
  }
  FSTORE_CO_RETURN_IF_ERROR(root);
  if (is_standby(*root)) co_return make_refusal("holds a standby, which only fstore copy --follow updates");
  const DatabasePosition write = find_initial_write(*root);
  if (root->origins.empty() ||
      (root->origins.back().database_id != source_.database_id && write.database_id != writer_id_) ||
      root->database_id == source_.database_id) {
    co_return make_refusal("holds database {:016x}, which fstore copy did not make from database {:016x}",
                           root->database_id, source_.database_id);
  }
  if (!root->primary_address.empty()) {
    co_return make_refusal("holds a copy that has had a primary, {}, and may have writes of its own",
                           root->primary_address);
  }
  FSTORE_CO_RETURN_IF_ERROR(check_position(write.position));
  previous_root_ = std::move(*root);
  root_etag_ = std::move(etag);
  co_return Status();
}

Status Destination::check_position(Position previous_position) const {
  if (const PositionGap* gap = source_gaps_.find_gap(previous_position); gap != nullptr && !allows_earlier_position_) {
    return make_error(ErrorCode::kPreconditionFailed,
                      "another run has copied position {} to --to, but the source has lost writes after position {}; "
                      "pass --position to go back",
                      previous_position, gap->start);
  }
  if (allows_earlier_position_ || state_.position >= previous_position) return {};
  return make_error(
      ErrorCode::kPreconditionFailed,
      "another run has copied position {} to --to, and this one has only position {}: the two overlapped, or "
      "the source has lost writes; pass --position to go back",
      previous_position, state_.position);
}

KeyNamespace Destination::choose_key_namespace(const Result<CopyClaim>& previous) {
  if (previous && previous->has_state) {
    if (state_.follows(previous->state)) return previous->key_namespace;
  } else if (previous_root_ && !allows_earlier_position_) {
    return previous_root_->key_namespace;
  }
  return KeyNamespace::from_random_bits(random_());
}

Task<Result<CopyClaim>> Destination::read_previous_claim(std::string& etag) {
  const auto read = [&] { return read_with_etag<CopyClaim>(store_, kCopyClaimKey, etag); };
  Result<CopyClaim> claim = co_await retry_while_unavailable(std::min(retry_timeout_, kDamageTimeout), read);
  if (!has_error_code(claim, ErrorCode::kUnavailable) || !previous_root_) co_return claim;
  FSTORE_CO_RETURN_IF_ERROR(co_await check_root());
  claim = co_await read();
  if (!has_error_code(claim, ErrorCode::kUnavailable)) co_return claim;
  was_claim_undeliverable_ = true;
  // Replacing it takes its entity tag. A late deletion only fails a run, whereas a late PUT could revive an old claim.
  FSTORE_CO_RETURN_IF_ERROR(co_await delete_undeliverable_claim(store_));
  co_return make_error(ErrorCode::kNotFound, "object '{}' was undeliverable", kCopyClaimKey);
}

Task<Status> Destination::write_claim() {
  std::string etag;
  const Result<CopyClaim> previous = co_await read_previous_claim(etag);
  std::optional<std::string> expected_etag;
  if (previous) {
    expected_etag = etag;
  } else if (previous.error().code == ErrorCode::kCorrupt) {
    if (!previous_root_) {
      FSTORE_CO_RETURN_IF_ERROR(co_await confirm_damage<CopyClaim>(store_, kCopyClaimKey));
      co_return make_refusal("holds an invalid {}", previous.error().message);
    }
    const Result<StoredObject> damaged = co_await store_.get_object({std::string(kCopyClaimKey)});
    FSTORE_CO_RETURN_IF_ERROR(damaged);
    if (decode_object<CopyClaim>(*damaged->body))
      co_return make_error(ErrorCode::kUnavailable, "{}", previous.error().message);
    expected_etag = damaged->etag;
  } else if (previous.error().code != ErrorCode::kNotFound) {
    co_return tl::unexpected(previous.error());
  }
  // A run that started before the source had a primary has recorded `initial`.
  const DatabasePosition initial = find_initial_write(source_);
  if (previous && !previous_root_ && previous->source_database_id != source_.database_id &&
      previous->source_database_id != writer_id_ &&
      (previous->source_database_id != initial.database_id || previous->state.position != initial.position)) {
    co_return make_refusal("holds an unfinished copy of database {:016x}", previous->source_database_id);
  }
  if (!previous && !previous_root_) {
    const Result<std::optional<std::string>> key = co_await find_first_key(store_, {});
    FSTORE_CO_RETURN_IF_ERROR(key);
    if (*key) co_return make_refusal("holds other objects, such as '{}'", **key);
  }
  if (previous) FSTORE_CO_RETURN_IF_ERROR(check_position(previous->state.position));
  key_namespace_ = choose_key_namespace(previous);
  uint64_t run_count = previous ? previous->run_count : 0;
  if (previous_root_) run_count = std::max(run_count, previous_root_->checkpoint_terms.back() % (kTermRange / 2));
  // A suspended run may still write the names of its term.
  if (!previous && previous_root_) run_count += kUnknownRunCount + random_() % kUnknownRunCount;
  const CopyClaim claim{writer_id_, run_count + 1, random_(), /*has_state=*/true, state_, key_namespace_};
  own_term_ =
      static_cast<Term>(get_next_range(source_.term, kTermRange) - kTermRange / 2 + claim.run_count % (kTermRange / 2));
  claim_ = share_bytes(encode_object(claim));
  co_return (co_await replace_object(std::string(kCopyClaimKey), expected_etag, claim_)).map([&](std::string new_etag) {
    claim_etag_ = std::move(new_etag);
  });
}

// The store may not deliver the new claim either. Like a read of it, this succeeds only while GETs do.
Task<Status> Destination::rewrite_claim() const {
  FSTORE_CO_RETURN_IF_ERROR(co_await store_.get_object({std::string(kRootKey)}));
  co_return (co_await replace_object(std::string(kCopyClaimKey), claim_etag_, claim_)).map([&](std::string etag) {
    claim_etag_ = std::move(etag);
  });
}

Task<Status> Destination::check_claim() const {
  if (was_claim_undeliverable_)
    co_return co_await retry_while_unavailable(retry_timeout_, [&] { return rewrite_claim(); });
  const Result<CopyClaim> claim = co_await retry_while_unavailable(retry_timeout_, [&] { return read_claim(store_); });
  FSTORE_CO_RETURN_IF_ERROR(claim);
  if (encode_object(*claim) == *claim_) co_return Status();
  co_return make_error(ErrorCode::kPreconditionFailed, "a later fstore copy has taken over --to");
}

// MinIO reports an object that is damaged on its drive as it reports an overload.
template <typename T>
Task<Result<T>> Destination::read_or_detect_damage(absl::FunctionRef<Task<Result<T>>(Duration)> read) const {
  Result<T> result = co_await read(std::min(retry_timeout_, kDamageTimeout));
  if (!has_error_code(result, ErrorCode::kUnavailable)) co_return result;
  FSTORE_CO_RETURN_IF_ERROR(co_await check_claim());
  result = co_await read(Duration());
  if (has_error_code(result, ErrorCode::kUnavailable)) result.error().code = ErrorCode::kCorrupt;
  co_return result;
}

Task<Result<StoredObject>> Destination::get_object(GetRequest request) const {
  const auto get = [&] { return store_.get_object(request); };
  const auto read = [&](Duration timeout) { return retry_while_unavailable(timeout, get); };
  co_return co_await read_or_detect_damage<StoredObject>(read);
}

// True for the objects of a primary that has run on the copy, as opposed to those of the source's primaries.
bool Destination::is_written_by_primary(std::string_view key) const {
  Term term = parse_checkpoint_key(key).value_or(CheckpointName()).term;
  if (const std::optional<LogSlot> slot = parse_log_key(key)) return slot->term > 0;
  if (const std::optional<PackId> pack = parse_pack_key(key); pack && !is_import_pack(*pack))
    term = get_pack_term(*pack);
  return term > get_next_range(source_.term, kTermRange) && term % kTermRange < kTermRange / 2;
}

Task<Status> Destination::list_objects() {
  std::string primary_key;
  unneeded_keys_.clear();
  store_.set_key_namespace({});
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store_, {}, [&](ObjectSummary object) {
    const auto [key_namespace, key] = KeyNamespace::split_key(object.key);
    if (!key.empty() && key != kCopyClaimKey) has_other_objects_ = true;
    if (is_written_by_primary(key)) primary_key = object.key;
    const std::optional<PackId> pack = parse_pack_key(key);
    if (pack && key_namespace == key_namespace_) {
      listed_packs_[*pack] = {*pack, object.size, hash_etag(object.etag)};
    } else if (pack || parse_checkpoint_key(key)) {
      unneeded_keys_.push_back(std::move(object.key));
    }
    return primary_key.empty();
  }));
  if (!primary_key.empty()) {
    co_return make_refusal("holds '{}', which a primary wrote, although no root names one", primary_key);
  }
  store_.set_key_namespace(key_namespace_);
  if (!previous_root_ || previous_root_->key_namespace != key_namespace_) co_return Status();
  const auto read_once = [&] { return read_catalog(store_, *previous_root_); };
  const auto read = [&](Duration timeout) { return retry_while_unavailable(timeout, read_once); };
  Result<Catalog> catalog = co_await read_or_detect_damage<Catalog>(read);
  // Without it, every pack is verified again.
  if (!catalog && inspect::is_damage(catalog.error())) co_return Status();
  FSTORE_CO_RETURN_IF_ERROR(catalog);
  has_previous_catalog_ = true;
  previous_packs_ = std::move(catalog->packs);
  co_return Status();
}

std::optional<uint64_t> Destination::find_pack_size(PackId pack) const {
  const VerifiedPack* listed = find_listed_pack(pack);
  return listed != nullptr ? std::optional(listed->object_bytes) : std::nullopt;
}

const VerifiedPack* Destination::find_listed_pack(PackId pack) const {
  const auto entry = listed_packs_.find(pack);
  return entry != listed_packs_.end() ? &entry->second : nullptr;
}

Task<Result<std::vector<VerifiedPack>>> Destination::read_unchanged_packs() const {
  if (!previous_root_ || previous_packs_.empty()) co_return std::vector<VerifiedPack>();
  const std::string key = get_verified_pack_list_key(previous_root_->checkpoint_terms.back());
  const auto read_once = [&] { return read_object<VerifiedPackList>(store_, {key}); };
  const auto read = [&](Duration timeout) { return retry_while_unavailable(timeout, read_once); };
  Result<VerifiedPackList> list = co_await read_or_detect_damage<VerifiedPackList>(read);
  if (!list && inspect::is_damage(list.error())) co_return std::vector<VerifiedPack>();
  FSTORE_CO_RETURN_IF_ERROR(list);
  std::erase_if(list->packs, [&](const VerifiedPack& verified) {
    const VerifiedPack* listed = find_listed_pack(verified.pack);
    return listed == nullptr || listed->object_bytes != verified.object_bytes ||
           listed->etag_hash != verified.etag_hash;
  });
  co_return std::move(list->packs);
}

Task<Status> Destination::write_verified_packs(const VerifiedPackList& list) const {
  return write_metadata_object(store_, get_verified_pack_list_key(own_term_), share_bytes(encode_object(list)),
                               retry_timeout_);
}

const PackUsage* Destination::find_previous_pack(PackId pack) const {
  const auto entry = previous_packs_.find(pack);
  return entry != previous_packs_.end() ? &entry->second : nullptr;
}

Result<Root> Destination::make_root(const Checkpoint& source_checkpoint) {
  const LogPoint& source_point = source_checkpoint.point;
  const auto term = static_cast<Term>(get_next_range(source_.term, kTermRange));
  const Result<Position> position = source_.choose_first_position(source_point.position, random_());
  FSTORE_RETURN_IF_ERROR(position);
  const LogPoint point{.position = *position,
                       .next_slot = {term + 1, 0},
                       .schema_epoch = source_point.schema_epoch,
                       .next_table_id = get_next_range(source_point.next_table_id, kOriginTableIdCount)};
  if (term > kMaxLeaseId || point.next_table_id > get_first_import_table(kMaxLeaseId)) {
    return make_error(ErrorCode::kUnsupported,
                      "the source is the last of {} generations of copies; use fstore export and fstore import",
                      source_.origins.size());
  }
  Root root{.database_id = database_id_,
            .term = term,
            .checkpoint = {1, point},
            .catalog_checkpoint_id = 1,
            .checkpoint_terms = {own_term_},
            .stored_format = kNewestStoredFormat,
            .history_window_ms = source_.history_window_ms,
            .origins = source_.origins,
            .key_namespace = key_namespace_,
            .location = store_.get_location()};
  root.origins.push_back({source_.database_id, source_point.position, point.position, point.next_slot.term});
  return root;
}

Task<Status> Destination::delete_abandoned_packs(const Catalog& catalog) {
  const std::optional<KeyNamespace> previous_namespace =
      previous_root_ ? std::optional(previous_root_->key_namespace) : std::nullopt;
  std::vector<std::string> keys;
  std::erase_if(unneeded_keys_, [&](const std::string& stored_key) {
    const auto [key_namespace, key] = KeyNamespace::split_key(stored_key);
    const bool is_abandoned = key_namespace != previous_namespace && parse_pack_key(key);
    if (is_abandoned) keys.push_back(stored_key);
    return is_abandoned;
  });
  if (has_previous_catalog_ || previous_namespace != key_namespace_) {
    absl::erase_if(listed_packs_, [&](const auto& entry) {
      const bool is_abandoned = !previous_packs_.contains(entry.first) && !catalog.packs.contains(entry.first) &&
                                get_pack_term(entry.first) != own_term_;
      if (is_abandoned) keys.push_back(key_namespace_.qualify_key(get_pack_key(entry.first)));
      return is_abandoned;
    });
  }
  if (keys.empty()) co_return Status();

  // The run that wrote them may have sent its root already. A new version makes that request fail.
  FSTORE_CO_RETURN_IF_ERROR(co_await check_claim());
  if (previous_root_) ++previous_root_->version;
  const SharedBytes body = previous_root_ ? share_bytes(encode_object(*previous_root_)) : claim_;
  const Result<std::string> etag = co_await retry_while_unavailable(
      retry_timeout_, [&] { return replace_object(std::string(kRootKey), root_etag_, body); });
  FSTORE_CO_RETURN_IF_ERROR(etag);
  root_etag_ = *etag;
  co_return co_await delete_objects(keys);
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
  for (const auto& [pack, listed] : listed_packs_) {
    if (!catalog.packs.contains(pack)) unneeded_keys_.push_back(key_namespace_.qualify_key(get_pack_key(pack)));
  }
  co_return root;
}

Task<Status> Destination::write_checkpoint(const Catalog& catalog, Root& root) {
  const std::vector<PutRequest> objects = encode_full_checkpoint(catalog, root);
  // If the claim was deleted, an interrupted run may have used the same names.
  for (const PutRequest& object : objects) std::erase(unneeded_keys_, key_namespace_.qualify_key(object.key));
  std::erase(unneeded_keys_, key_namespace_.qualify_key(get_verified_pack_list_key(own_term_)));
  co_return co_await inspect::run_concurrently(objects.size(), kConcurrency, [&](size_t index) {
    return write_metadata_object(store_, objects[index].key, objects[index].body, retry_timeout_);
  });
}

Task<Result<std::string>> Destination::replace_object(std::string key, std::optional<std::string> etag,
                                                      SharedBytes body) const {
  Result<std::string> result;
  for (const EtagForm form : {EtagForm::kAsReturned, EtagForm::kUnquoted}) {
    PutRequest request{.key = key, .body = body, .if_absent = !etag};
    if (etag) request.if_match_etag = format_etag(*etag, form);
    result = co_await store_.put_object(std::move(request));
    if (!has_error_code(result, ErrorCode::kPreconditionFailed)) break;
    const Result<StoredObject> stored = co_await store_.get_object({key});
    FSTORE_CO_RETURN_IF_ERROR(stored);
    if (*stored->body == *body) co_return stored->etag;  // An earlier attempt took effect.
    if (stored->etag != etag) {
      co_return make_error(ErrorCode::kPreconditionFailed, "a primary or another fstore copy has changed '{}' in --to",
                           key);
    }
  }
  co_return result;
}

Task<Result<size_t>> Destination::delete_unneeded_objects() {
  // They were listed before the root was written, so none belongs to a primary that has started since.
  FSTORE_CO_RETURN_IF_ERROR(co_await delete_objects(unneeded_keys_));
  // Erasing a hot set takes a PUT, which a full store may accept only after the deletions.
  FSTORE_CO_RETURN_IF_ERROR(co_await erase_hot_sets());
  co_return deleted_count_;
}

// A follower on the previous copy has sampled its keys. It writes them only to an object that it had created before the
// root was replaced, which this listing therefore shows.
Task<Status> Destination::erase_hot_sets() {
  store_.set_key_namespace({});
  const Result<inspect::ObjectSizes> sizes = co_await retry_while_unavailable(
      retry_timeout_, [&] { return inspect::list_all_objects(store_, std::string(kHotSetKeyPrefix)); });
  FSTORE_CO_RETURN_IF_ERROR(sizes);
  std::vector<std::string> stored_keys;
  for (const auto& [key, size] : *sizes) {
    if (is_hot_set_key(KeyNamespace::split_key(key).second) && !is_erased_hot_set_size(size))
      stored_keys.push_back(key);
  }
  co_return co_await delete_objects(stored_keys);
}

Task<Status> Destination::delete_objects(std::span<const std::string> stored_keys) {
  store_.set_key_namespace({});
  for (std::span<const std::string> keys = stored_keys; !keys.empty();) {
    FSTORE_CO_RETURN_IF_ERROR(co_await check_claim());
    const size_t count = std::min(keys.size(), kDeletionsPerClaimCheck);
    FSTORE_CO_RETURN_IF_ERROR(co_await inspect::run_concurrently(count, kConcurrency, [&](size_t index) {
      return retry_while_unavailable(retry_timeout_,
                                     [this, &key = keys[index]] { return erase_stored_object(store_, key); });
    }));
    keys = keys.subspan(count);
  }
  store_.set_key_namespace(key_namespace_);
  deleted_count_ += stored_keys.size();
  co_return Status();
}

}  // namespace fstore::copy
