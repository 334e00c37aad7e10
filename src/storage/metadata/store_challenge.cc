#include "storage/metadata/store_challenge.h"

#include "storage/format/object_keys.h"
#include "storage/object_store/confirmed_read.h"

namespace fstore {
namespace {

using Outcome = ChallengeResponse::Outcome;

constexpr Duration kMinWriteSpacing = 100ms;

// Only the first GET can succeed: the store is strongly consistent, and an object that appears later may have been
// replicated into it. A listed object that the GET has missed proves neither, so the caller needs a new challenge.
Task<Status> read_challenge_object(ObjectStore& store, uint64_t object_id) {
  const std::string key = get_challenge_key(object_id);
  const Result<StoredObject> object = co_await store.get_object({key, {}, Priority::kControl});
  if (object) co_return Status();
  if (has_error_code(object, ErrorCode::kNotFound)) {
    const Result<bool> is_listed = co_await is_object_listed(store, key, Priority::kControl);
    if (!is_listed) co_return make_error(ErrorCode::kUnavailable, "{}", is_listed.error().message);
    if (*is_listed)
      co_return make_error(ErrorCode::kUnavailable, "the store lists object '{}', but did not find it", key);
  }
  co_return tl::unexpected(object.error());
}

}  // namespace

Task<Result<Challenge>> write_challenge(ObjectStore& store, uint64_t random_bits) {
  const Challenge challenge{make_random_id(random_bits)};
  FSTORE_CO_RETURN_IF_ERROR(co_await store.put_object({.key = get_challenge_key(challenge.object_id),
                                                       .body = share_bytes("fstore challenge\n"),
                                                       .priority = Priority::kControl}));
  co_return challenge;
}

Task<Result<bool>> check_challenge_response(ObjectStore& store, ChallengeResponse response) {
  if (response.outcome == Outcome::kNotFound) co_return false;
  if (response.object_id != 0) {
    const Status status = co_await read_challenge_object(store, response.object_id);
    if (has_error_code(status, ErrorCode::kNotFound)) co_return false;
    FSTORE_CO_RETURN_IF_ERROR(status);
    if (response.outcome == Outcome::kWritten) co_return true;
  }
  co_return make_error(ErrorCode::kUnavailable, "the node cannot {} a challenge object",
                       response.object_id == 0 ? "write" : "read");
}

Task<ChallengeResponse> ChallengeResponder::answer_challenge(Challenge challenge) {
  Future<uint64_t> object_id = waiters_.emplace_back().get_future();
  if (waiters_.size() == 1) tasks_.spawn(write_next_object());
  bool has_read = true;
  if (challenge.object_id != 0) {
    const Status status = co_await read_challenge_object(store_, challenge.object_id);
    if (has_error_code(status, ErrorCode::kNotFound)) co_return ChallengeResponse{Outcome::kNotFound};
    has_read = status.has_value();
  }
  const uint64_t id = co_await object_id;
  co_return ChallengeResponse{has_read && id != 0 ? Outcome::kWritten : Outcome::kStoreError, id};
}

Task<> ChallengeResponder::write_next_object() {
  co_await sleep_until(next_write_time_);
  next_write_time_ = get_current_time() + kMinWriteSpacing;
  std::vector<Promise<uint64_t>> waiters = std::exchange(waiters_, {});
  const Result<Challenge> written = co_await write_challenge(store_, random_());
  for (Promise<uint64_t>& waiter : waiters) waiter.set_value(written ? written->object_id : 0);
}

}  // namespace fstore
