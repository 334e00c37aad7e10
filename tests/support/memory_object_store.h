// An in-memory bucket with the conditional semantics of S3, and clients of it that can inject faults.
#pragma once

#include <atomic>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "runtime/base/executor.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// The objects that all clients share. Its methods are thread-safe and take effect at once, so tests also use them to
// inspect and modify the bucket.
class MemoryBucket {
 public:
  // Sees each change after it took effect, and may read the bucket. A body is null while the object does not exist.
  using Observer = std::function<void(const std::string& key, const SharedBytes& previous, const SharedBytes& current)>;

  // Requests of clients are served on `executor`.
  explicit MemoryBucket(Executor& executor, size_t listing_page_size = 1000)
      : executor_(executor), listing_page_size_(listing_page_size) {}

  [[nodiscard]] Executor& get_executor() const { return executor_; }
  // Not thread-safe.
  void set_observer(Observer observer) { observer_ = std::move(observer); }
  // Empty by default, so that no bucket counts as a duplicate of another. Not thread-safe.
  void set_location(std::string location) { location_ = std::move(location); }
  [[nodiscard]] const std::string& get_location() const { return location_; }
  // A put fails with kStoreFull unless its body fits beside all objects, including one that it replaces.
  void set_capacity(size_t byte_count) { capacity_bytes_ = byte_count; }
  // Shifts the `Date` of responses, but not the modification times.
  void set_date_error(Duration error) { date_error_ = error; }
  [[nodiscard]] size_t get_stored_bytes() const { return stored_bytes_; }

  [[nodiscard]] Result<StoredObject> get_object(const GetRequest& request) const;
  // The ETag depends on the body only. `if_match_etag` on a missing object fails with kPreconditionFailed.
  Result<std::string> put_object(const PutRequest& request);
  // Each page is in descending key order, to expose callers that rely on sorted listings.
  [[nodiscard]] ObjectListing list_objects(const std::string& prefix,
                                           const std::optional<std::string>& continuation_token) const;
  void delete_object(const std::string& key);

  // In ascending order.
  [[nodiscard]] std::vector<std::string> get_keys(const std::string& prefix = "") const;

 private:
  Executor& executor_;
  size_t listing_page_size_;
  Observer observer_;
  std::string location_;
  std::atomic<size_t> capacity_bytes_ = std::numeric_limits<size_t>::max();
  std::atomic<size_t> stored_bytes_ = 0;
  std::atomic<Duration> date_error_{};
  mutable std::mutex mutex_;
  std::map<std::string, StoredObject> objects_;  // Guarded by mutex_.
};

enum class StoreOperation : uint8_t { kGet, kPut, kList, kDelete };

struct StoreRequest {
  StoreOperation operation;
  std::string key;  // The prefix, for kList.
  std::optional<ByteRange> range;
  Priority priority = Priority::kBackground;
};

enum class StoreFault : uint8_t {
  kNone,
  kHoldRequest,       // Takes effect after release_held_requests().
  kHoldResponse,      // Takes effect now, and completes after release_held_requests().
  kFailRequest,       // Fails without taking effect.
  kFailResponse,      // Takes effect, then fails.
  kFailAndHold,       // Fails now, and takes effect after release_held_requests().
  kFailAndDelay,      // Fails now, and takes effect after `effect_delay`.
  kCorruptResponse,   // Flips one bit in the middle of the body of a kGet.
  kTruncateResponse,  // Cuts the body of a kGet to `truncated_bytes`.
};

// How one request is served.
struct RequestBehavior {
  StoreFault fault = StoreFault::kNone;
  ErrorCode error_code = ErrorCode::kUnavailable;  // For the faults that fail.
  Duration request_latency{};                      // Until the request takes effect.
  Duration response_latency{};                     // From then until its future is ready.
  Duration effect_delay{};
  size_t truncated_bytes = 0;
  bool ignores_condition = false;  // Of a kPut.
};

struct FaultRule {
  std::optional<StoreOperation> operation;  // Absent matches all.
  std::string key_prefix;
  StoreFault fault = StoreFault::kFailRequest;
  ErrorCode error_code = ErrorCode::kUnavailable;
  size_t request_count = std::numeric_limits<size_t>::max();  // The rule expires after this many matches.
};

// One client of a bucket. Thread-safe if the bucket's executor is. Requests in flight survive its destruction.
class MemoryObjectStore final : public ObjectStore {
 public:
  // Sees every request when it is issued, after the latency and the rules were applied to `behavior`.
  using RequestHook = std::function<void(const StoreRequest& request, RequestBehavior& behavior)>;

  // `latency` is the round-trip time of every request.
  explicit MemoryObjectStore(MemoryBucket& bucket, Duration latency = 1ms) : bucket_(bucket), latency_(latency) {}

  [[nodiscard]] const MemoryBucket& get_bucket() const { return bucket_; }

  Future<Result<StoredObject>> get_object(GetRequest request) override;
  Future<Result<std::string>> put_object(PutRequest request) override;
  Future<Result<ObjectListing>> list_page(ListRequest request) override;
  Future<Status> submit_deletion(DeleteRequest request) override;
  [[nodiscard]] StoreTraffic get_traffic() const override;
  [[nodiscard]] std::string get_location() const override { return bucket_.get_location(); }

  void set_latency(Duration latency);
  void set_request_hook(RequestHook hook);
  // The first rule that matches a request applies.
  void add_fault_rule(FaultRule rule);
  void clear_fault_rules();

  [[nodiscard]] size_t get_held_request_count() const;
  // Continues the held requests in the order in which they were held. Rules stay in force for new requests.
  void release_held_requests();
  [[nodiscard]] uint64_t get_request_count(StoreOperation operation) const;

 private:
  struct State {
    std::mutex mutex;
    StoreTraffic traffic;        // Guarded by mutex.
    std::vector<Callback> held;  // Guarded by mutex.
  };

  RequestBehavior choose_behavior(const StoreRequest& request);
  template <typename T>
  Future<Result<T>> submit_request(StoreRequest request, const RequestBehavior& behavior,
                                   std::function<Result<T>()> execute);
  template <typename T>
  Future<Result<T>> submit_request(const StoreRequest& request, std::function<Result<T>()> execute) {
    return submit_request<T>(request, choose_behavior(request), std::move(execute));
  }

  MemoryBucket& bucket_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
  // Guarded by state_->mutex.
  Duration latency_;
  RequestHook hook_;
  std::vector<FaultRule> rules_;
  std::map<StoreOperation, uint64_t> request_counts_;
};

}  // namespace fstore
