#include "storage/object_store/confirmed_read.h"

#include "storage/object_store/listing.h"

namespace fstore {
namespace {

// Returns a name shortly before `name`, or an empty one. A number keeps its length, by which KeyNamespace finds it.
std::string get_preceding_name(std::string name) {
  if (name.find_first_not_of("0123456789abcdef") != std::string::npos) return name.substr(0, name.size() - 1);
  const size_t index = name.find_last_not_of('0');
  if (index == std::string::npos) return {};
  name[index] = name[index] == 'a' ? '9' : static_cast<char>(name[index] - 1);
  const size_t suffix_size = name.size() - index - 1;
  return name.replace(index + 1, suffix_size, suffix_size, 'f');
}

}  // namespace

Task<Result<bool>> is_object_listed(ObjectStore& store, std::string key, Priority priority) {
  ListRequest request{.prefix = key.substr(0, key.rfind('/') + 1), .priority = priority};
  if (const std::string name = get_preceding_name(key.substr(request.prefix.size())); !name.empty()) {
    request.start_after = request.prefix + name;
  }
  bool is_listed = false;
  const auto check_object = [&](const ObjectSummary& object) {
    is_listed = object.key == key;
    // The suffix of a key namespace can sort `key` after a key that it is a prefix of.
    return !is_listed && (object.key < key || object.key.starts_with(key));
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, std::move(request), check_object));
  co_return is_listed;
}

Task<Result<StoredObject>> get_object_or_confirm_absence(ObjectStore& store, GetRequest request) {
  return read_or_confirm_absence<StoredObject>(
      store, std::move(request), [](ObjectStore& source, const GetRequest& get) { return source.get_object(get); });
}

}  // namespace fstore
