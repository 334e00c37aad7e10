#include "storage/object_store/listing.h"

#include <algorithm>

namespace fstore {

Task<Status> visit_pages(ObjectStore& store, ListRequest request, absl::FunctionRef<bool(ObjectListing)> visit) {
  do {
    Result<ObjectListing> page = co_await store.list_page(request);
    FSTORE_CO_RETURN_IF_ERROR(page);
    request.continuation_token = page->continuation_token;
    if (!visit(std::move(*page))) break;
  } while (request.continuation_token);
  co_return Status();
}

Task<Status> visit_objects(ObjectStore& store, ListRequest request, absl::FunctionRef<bool(ObjectSummary)> visit) {
  const auto visit_page = [&](ObjectListing page) {
    std::ranges::sort(page.objects, {}, &ObjectSummary::key);
    return std::ranges::all_of(page.objects, [&](ObjectSummary& object) { return visit(std::move(object)); });
  };
  co_return co_await visit_pages(store, std::move(request), visit_page);
}

Task<Result<std::vector<ObjectSummary>>> list_objects(ObjectStore& store, ListRequest request) {
  std::vector<ObjectSummary> objects;
  const auto add_object = [&](ObjectSummary object) {
    objects.push_back(std::move(object));
    return true;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, std::move(request), add_object));
  co_return objects;
}

Task<Result<std::optional<std::string>>> find_first_key(ObjectStore& store, ListRequest request) {
  std::optional<std::string> key;
  const auto record_key = [&](ObjectSummary object) {
    if (!object.key.empty()) key = std::move(object.key);
    return !key;
  };
  FSTORE_CO_RETURN_IF_ERROR(co_await visit_objects(store, std::move(request), record_key));
  co_return key;
}

}  // namespace fstore
