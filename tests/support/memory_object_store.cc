#include "support/memory_object_store.h"

#include <algorithm>
#include <type_traits>
#include <utility>

namespace fstore {

namespace {

void run_after_delay(Executor& executor, Duration delay, Callback callback) {
  executor.post([&executor, time = executor.get_time() + delay, callback = std::move(callback)]() mutable {
    executor.start_timer(time, std::move(callback));
  });
}

void flip_middle_bit(StoredObject& object) {
  std::string body = *object.body;
  if (!body.empty()) body[body.size() / 2] ^= 1;
  object.body = share_bytes(std::move(body));
}

}  // namespace

Result<StoredObject> MemoryBucket::get_object(const GetRequest& request) const {
  const std::lock_guard lock(mutex_);
  const auto found = objects_.find(request.key);
  if (found == objects_.end()) return make_error(ErrorCode::kNotFound, "object {} does not exist", request.key);
  StoredObject object = found->second;
  const uint64_t date_ms = executor_.get_wall_time_ms() + to_milliseconds(date_error_.load());
  object.response_time_ms = date_ms - date_ms % kStoreTimeResolutionMs;
  if (!request.range && object.body->size() > request.max_byte_count) {
    return make_error(ErrorCode::kInvalidArgument, "the {} bytes of object {} exceed max_byte_count {}",
                      object.body->size(), request.key, request.max_byte_count);
  }
  if (!request.range) return object;
  const auto [offset, length] = *request.range;
  if (length == 0) return make_error(ErrorCode::kInvalidArgument, "empty range of object {}", request.key);
  if (offset + (request.allows_short_range ? 1 : length) > object.body->size()) {
    return make_error(ErrorCode::kCorrupt, "the range of {} bytes at offset {} exceeds the {} bytes of object {}",
                      length, offset, object.body->size(), request.key);
  }
  object.body = share_bytes(object.body->substr(request.range->offset, request.range->length));
  return object;
}

Result<std::string> MemoryBucket::put_object(const PutRequest& request) {
  std::unique_lock lock(mutex_);
  const auto found = objects_.find(request.key);
  const bool exists = found != objects_.end();
  if ((request.if_absent && exists) ||
      (request.if_match_etag && (!exists || found->second.etag != *request.if_match_etag))) {
    return make_error(ErrorCode::kPreconditionFailed, "the condition on object {} does not hold", request.key);
  }
  if (stored_bytes_ + request.body->size() > capacity_bytes_) {
    return make_error(ErrorCode::kStoreFull, "no space for the {} bytes of {}", request.body->size(), request.key);
  }
  stored_bytes_ += request.body->size() - (exists ? found->second.body->size() : 0);
  std::string etag = fmt::format("\"{:016x}\"", std::hash<std::string>()(*request.body));
  const StoredObject previous =
      std::exchange(objects_[request.key], {request.body, etag, executor_.get_wall_time_ms()});
  lock.unlock();
  if (observer_) observer_(request.key, previous.body, request.body);
  return etag;
}

ObjectListing MemoryBucket::list_objects(const std::string& prefix,
                                         const std::optional<std::string>& continuation_token) const {
  const std::lock_guard lock(mutex_);
  ObjectListing listing;
  for (auto entry = objects_.lower_bound(std::max(continuation_token.value_or(prefix), prefix));
       entry != objects_.end() && entry->first.starts_with(prefix); ++entry) {
    if (listing.objects.size() == listing_page_size_) {
      listing.continuation_token = entry->first;
      break;
    }
    listing.objects.push_back({entry->first, entry->second.body->size(), entry->second.etag});
  }
  std::ranges::reverse(listing.objects);
  return listing;
}

void MemoryBucket::delete_object(const std::string& key) {
  std::unique_lock lock(mutex_);
  const auto removed = objects_.extract(key);
  if (removed) stored_bytes_ -= removed.mapped().body->size();
  lock.unlock();
  if (observer_ && removed) observer_(key, removed.mapped().body, nullptr);
}

std::vector<std::string> MemoryBucket::get_keys(const std::string& prefix) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> keys;
  for (const auto& [key, object] : objects_) {
    if (key.starts_with(prefix)) keys.push_back(key);
  }
  return keys;
}

RequestBehavior MemoryObjectStore::choose_behavior(const StoreRequest& request) {
  RequestBehavior behavior;
  RequestHook hook;
  {
    const std::lock_guard lock(state_->mutex);
    ++state_->traffic.request_count;
    ++request_counts_[request.operation];
    behavior.request_latency = behavior.response_latency = latency_ / 2;
    for (FaultRule& rule : rules_) {
      if (rule.request_count == 0 || rule.operation.value_or(request.operation) != request.operation ||
          !request.key.starts_with(rule.key_prefix)) {
        continue;
      }
      --rule.request_count;
      behavior.fault = rule.fault;
      behavior.error_code = rule.error_code;
      break;
    }
    hook = hook_;
  }
  if (hook) hook(request, behavior);
  return behavior;
}

template <typename T>
Future<Result<T>> MemoryObjectStore::submit_request(StoreRequest request, const RequestBehavior& behavior,
                                                    std::function<Result<T>()> execute) {
  const Promise<Result<T>> promise;
  Executor& executor = bucket_.get_executor();

  // The state owns the held requests, so they must not own it.
  auto respond = [&executor, behavior, promise, weak_state = std::weak_ptr(state_)](Result<T> result) {
    if constexpr (std::is_same_v<T, StoredObject>) {
      if (result && behavior.fault == StoreFault::kCorruptResponse) flip_middle_bit(*result);
      if (result && behavior.fault == StoreFault::kTruncateResponse) {
        result->body = share_bytes(result->body->substr(0, behavior.truncated_bytes));
      }
      if (const auto state = weak_state.lock(); state && result) {
        const std::lock_guard lock(state->mutex);
        state->traffic.bytes_read += result->body->size();
      }
    }
    run_after_delay(executor, behavior.response_latency, [promise = promise, result = std::move(result)]() mutable {
      promise.set_value(std::move(result));
    });
  };
  auto hold = [state = state_](Callback continuation) {
    const std::lock_guard lock(state->mutex);
    state->held.push_back(std::move(continuation));
  };
  run_after_delay(executor, behavior.request_latency, [=, &executor, key = std::move(request.key)] {
    switch (behavior.fault) {
      case StoreFault::kNone:
      case StoreFault::kCorruptResponse:
      case StoreFault::kTruncateResponse:
        respond(execute());
        return;
      case StoreFault::kHoldRequest:
        hold([=] { respond(execute()); });
        return;
      case StoreFault::kHoldResponse:
        hold([respond, result = execute()] { respond(result); });
        return;
      case StoreFault::kFailResponse:
        static_cast<void>(execute());
        break;
      case StoreFault::kFailAndHold:
        hold([=] { static_cast<void>(execute()); });
        break;
      case StoreFault::kFailAndDelay:
        run_after_delay(executor, behavior.effect_delay, [=] { static_cast<void>(execute()); });
        break;
      case StoreFault::kFailRequest:
        break;
    }
    respond(make_error(behavior.error_code, "injected failure of a request for {}", key));
  });
  return promise.get_future();
}

Future<Result<StoredObject>> MemoryObjectStore::get_object(GetRequest request) {
  request.key = get_key_namespace().qualify_key(std::move(request.key));
  return submit_request<StoredObject>({StoreOperation::kGet, request.key, request.range, request.priority},
                                      [&bucket = bucket_, request] { return bucket.get_object(request); });
}

Future<Result<std::string>> MemoryObjectStore::put_object(PutRequest request) {
  request.key = get_key_namespace().qualify_key(std::move(request.key));
  {
    const std::lock_guard lock(state_->mutex);
    ++state_->traffic.put_count;
    state_->traffic.bytes_written += request.body->size();
  }
  const StoreRequest summary{StoreOperation::kPut, request.key, std::nullopt, request.priority};
  const RequestBehavior behavior = choose_behavior(summary);
  if (behavior.ignores_condition) request = {request.key, request.body};
  return submit_request<std::string>(summary, behavior,
                                     [&bucket = bucket_, request] { return bucket.put_object(request); });
}

Future<Result<ObjectListing>> MemoryObjectStore::list_page(ListRequest request) {
  // A token is the lowest key of its page.
  if (request.start_after && !request.continuation_token) {
    request.continuation_token = get_key_namespace().qualify_key(*request.start_after) + '\0';
  }
  return submit_request<ObjectListing>({StoreOperation::kList, request.prefix, std::nullopt, request.priority},
                                       [&bucket = bucket_, request, key_namespace = get_key_namespace()] {
                                         ObjectListing listing =
                                             bucket.list_objects(request.prefix, request.continuation_token);
                                         listing.select_namespace(key_namespace);
                                         return listing;
                                       });
}

Future<Status> MemoryObjectStore::submit_deletion(DeleteRequest request) {
  const std::string key = get_key_namespace().qualify_key(std::move(request.key));
  const Duration lifetime = request.expiry_time ? *request.expiry_time - get_current_time() : kDeletionLifetime;
  const TimePoint expiry_time = bucket_.get_executor().get_time() + lifetime;
  return submit_request<void>({StoreOperation::kDelete, key}, [&bucket = bucket_, key, expiry_time]() -> Status {
    if (bucket.get_executor().get_time() >= expiry_time)
      return make_error(ErrorCode::kUnavailable, "the deletion of {} has expired", key);
    bucket.delete_object(key);
    return {};
  });
}

StoreTraffic MemoryObjectStore::get_traffic() const {
  const std::lock_guard lock(state_->mutex);
  return state_->traffic;
}

void MemoryObjectStore::set_latency(Duration latency) {
  const std::lock_guard lock(state_->mutex);
  latency_ = latency;
}

void MemoryObjectStore::set_request_hook(RequestHook hook) {
  const std::lock_guard lock(state_->mutex);
  hook_ = std::move(hook);
}

void MemoryObjectStore::add_fault_rule(FaultRule rule) {
  const std::lock_guard lock(state_->mutex);
  rules_.push_back(std::move(rule));
}

void MemoryObjectStore::clear_fault_rules() {
  const std::lock_guard lock(state_->mutex);
  rules_.clear();
}

size_t MemoryObjectStore::get_held_request_count() const {
  const std::lock_guard lock(state_->mutex);
  return state_->held.size();
}

void MemoryObjectStore::release_held_requests() {
  const std::lock_guard lock(state_->mutex);
  for (Callback& continuation : std::exchange(state_->held, {})) bucket_.get_executor().post(std::move(continuation));
}

uint64_t MemoryObjectStore::get_request_count(StoreOperation operation) const {
  const std::lock_guard lock(state_->mutex);
  const auto found = request_counts_.find(operation);
  return found == request_counts_.end() ? 0 : found->second;
}

}  // namespace fstore
