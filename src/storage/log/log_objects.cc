#include "storage/log/log_objects.h"

#include "storage/format/object_keys.h"

namespace fstore {
namespace {

constexpr std::string_view kCopySuffix = ".copy";

}  // namespace

std::string get_log_key_prefix(Term term) {
  const std::string key = get_log_key({term, 0});
  return key.substr(0, key.rfind('/') + 1);
}

ListRequest make_log_list_request(LogSlot first_slot) {
  const auto [term, sequence] = first_slot;
  return {.prefix = kLogKeyPrefix,
          .start_after = sequence > 0 ? get_log_key({term, sequence - 1}) : get_log_key_prefix(term),
          .priority = Priority::kControl};
}

std::string get_segment_copy_key(LogSlot slot) { return get_log_key(slot).append(kCopySuffix); }

std::optional<LogSlot> parse_segment_copy_key(std::string_view key) {
  return key.ends_with(kCopySuffix) ? parse_log_key(key.substr(0, key.size() - kCopySuffix.size())) : std::nullopt;
}

std::optional<LogSlot> parse_log_object_key(std::string_view key) {
  return key.ends_with(kCopySuffix) ? parse_segment_copy_key(key) : parse_log_key(key);
}

Future<Result<std::string>> create_log_object(ObjectStore& store, LogSlot slot, SharedBytes body) {
  return store.put_object(
      {.key = get_log_key(slot), .body = std::move(body), .if_absent = true, .priority = Priority::kControl});
}

}  // namespace fstore
