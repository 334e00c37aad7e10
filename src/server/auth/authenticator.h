#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"
#include "runtime/base/task.h"
#include "server/auth/hash_queue.h"
#include "server/auth/users_file.h"

namespace fstore {

// One version of a user's entry.
struct User {
  // The versions that have the same password hash share one.
  struct Password;

  mutable std::atomic<bool> is_outdated = false;  // Set once the entry has been changed or deleted.
  Permissions permissions;
  std::string name;
  std::shared_ptr<Password> password;
};
using UserPointer = std::shared_ptr<const User>;

// The current users of a node. Thread-safe.
//
// A generated password, and a chosen one that has been verified before, is accepted after one SHA-256. Every other
// attempt, also for an unknown name, costs one scrypt on a hashing executor, so its duration does not reveal whether
// the user exists. While a host guesses the password of a name, its attempts with that name are checked after a delay.
class Authenticator {
 public:
  // Distinct attempts that may wait for scrypt. Concurrent attempts with the same name and password count as one.
  static constexpr size_t kMaxPendingHashCount = 128;

  // The executors must stop before the authenticator is destroyed.
  explicit Authenticator(std::vector<Executor*> hashing_executors);

  // One call at a time.
  void replace_users(std::vector<UserEntry> entries);
  // The number of finished calls of replace_users().
  [[nodiscard]] uint64_t get_generation() const { return generation_.load(); }

  // Fails with kPermissionDenied for a wrong name or password, and with kUnavailable if too many attempts are pending.
  // `host` is the client's. The arguments must outlive the task.
  Task<Result<UserPointer>> authenticate_user(std::string_view host, std::string_view name, std::string_view password);
  // The current version of `user`, or null if it has been deleted or has another password.
  [[nodiscard]] UserPointer find_current_version(const User& user) const;

 private:
  struct Directory;
  struct Attempt;
  using AttemptKey = std::pair<std::string, Digest>;

  [[nodiscard]] std::shared_ptr<const Directory> get_directory() const;
  // If too many are pending, one is refused, which may be this one.
  std::shared_ptr<Attempt> start_attempt(std::string_view host, const AttemptKey& key, std::string_view password);
  // When the recent attempts of `host` with `name` will be forgotten. Several pairs share an element.
  std::atomic<TimePoint>& get_guess_expiry_time(std::string_view host, std::string_view name);
  // Also logs it, at a limited rate.
  tl::unexpected<Error> make_denial(std::string_view name);
  void run_next_attempt();

  const std::vector<Executor*> hashing_executors_;
  mutable Mutex mutex_;
  std::shared_ptr<const Directory> directory_ ABSL_GUARDED_BY(mutex_);
  std::map<AttemptKey, std::shared_ptr<Attempt>> attempts_ ABSL_GUARDED_BY(mutex_);
  HashQueue<std::shared_ptr<Attempt>> queue_ ABSL_GUARDED_BY(mutex_);  // The attempts that have not started.
  std::array<std::atomic<TimePoint>, 4096> guess_expiry_times_{};      // Changed under the mutex.
  size_t next_executor_index_ ABSL_GUARDED_BY(mutex_) = 0;
  std::atomic<uint64_t> generation_ = 0;
  std::atomic<TimePoint> last_warning_time_ = kDistantPast;
};

}  // namespace fstore
