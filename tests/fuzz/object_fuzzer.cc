// Decodes the input as each stored object and replication message, under a valid checksum, and as an object key.
#include "cluster/replication/messages.h"
#include "cluster/store_log/tail_messages.h"
#include "storage/format/catalog.h"
#include "storage/format/log_segment.h"
#include "storage/format/pack.h"
#include "storage/format/purge_deadlines.h"
#include "storage/format/root.h"
#include "storage/format/verified_packs.h"

namespace fstore {
namespace {

void use_object(const auto& /*object*/) {}

void use_object(const Root& root) {
  for (uint64_t id = root.checkpoint.id; root.retains_checkpoint(id); --id) {
    FSTORE_CHECK(parse_checkpoint_key(get_manifest_key(root.get_checkpoint_name(id))) || id >= 10'000'000'000'000'000);
  }
}

void use_object(const Manifest& manifest) {
  Catalog catalog;
  catalog.apply_manifest(manifest);
  Catalog rebuilt;
  for (const Manifest& shard : catalog.split_into_shards(2)) rebuilt.apply_manifest(shard);
  FSTORE_CHECK(rebuilt.tables.size() == catalog.tables.size() && rebuilt.packs.size() == catalog.packs.size());
}

template <typename T>
void fuzz_version(std::string_view payload, uint8_t version) {
  std::string bytes = begin_envelope(T::kType, version).append(payload);
  finish_envelope(bytes);
  const Result<T> object = decode_object<T>(bytes);
  if (!object) return;
  use_object(*object);
  const std::string encoded = encode_object(*object);
  FSTORE_CHECK(encoded.size() <= bytes.size() && encode_object(decode_object<T>(encoded).value()) == encoded);
}

template <typename T>
void fuzz_object(std::string_view payload) {
  for (uint8_t version = 1; version <= get_newest_version<T>(); ++version) fuzz_version<T>(payload, version);
}

void fuzz_messages(std::string_view payload) {
  using OtherMessages = MessageSet<Subscribe, TailRequest, TailReply>;
  for (const auto& types :
       {FollowerMessages::list_types(), PrimaryMessages::list_types(), OtherMessages::list_types()}) {
    for (const MessageType type : types) {
      std::string bytes = begin_envelope(static_cast<ObjectType>(type)).append(payload);
      finish_envelope(bytes);
      const auto use_message = []<typename Message>(const Message& message) {
        const SharedBytes encoded = encode_message(message);
        FSTORE_CHECK(*encode_message(decode_message<Message>(*encoded).value()) == *encoded);
      };
      static_cast<void>(OtherMessages::dispatch_message(bytes, use_message));
      static_cast<void>(FollowerMessages::dispatch_message(bytes, use_message));
      static_cast<void>(PrimaryMessages::dispatch_message(bytes, use_message));
    }
  }
}

template <typename... Types>
void fuzz_input(std::string_view input) {
  (fuzz_object<Types>(input), ...);
  static_cast<void>(open_envelope(input, ObjectType::kRoot));
  if (const auto slot = parse_log_key(input)) FSTORE_CHECK(get_log_key(*slot) == input);
  if (const auto pack = parse_pack_key(input)) FSTORE_CHECK(get_pack_key(*pack) == input);
  static_cast<void>(parse_checkpoint_key(input));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  fuzz_input<Root, Segment, Seal, Manifest, PageList, PackDirectory, HeldPackList, PurgeDeadlines, VerifiedPackList>(
      {data, size});
  fuzz_messages({data, size});
  return 0;
}

}  // namespace fstore
