#include "server/auth/authenticator.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include "runtime/base/mutex.h"
#include "runtime/base/signal.h"

namespace fstore {
namespace {
constexpr Duration kWarningInterval = 10s;
// A host guesses if it sends more distinct passwords for a name than one per interval, beyond a burst.
constexpr Duration kGuessInterval = 100ms;
constexpr Duration kGuessBurstDuration = 20 * kGuessInterval;
// Bounded, so that a guesser cannot keep out the user behind the same router or proxy.
constexpr Duration kGuessDelay = 1s;
constexpr Duration kMaxGuessLifetime = kGuessBurstDuration + 2 * kGuessDelay;
}  // namespace

struct User::Password {
  explicit Password(PasswordHash password_hash) : hash(std::move(password_hash)) {
    if (!hash.cost) verified_digest_ = hash.digest;
  }

  bool is_verified(const Digest& fast_digest) const {
    const MutexLock lock(mutex_);
    return verified_digest_ && are_digests_equal(*verified_digest_, fast_digest);
  }
  void set_verified(const Digest& fast_digest) {
    const MutexLock lock(mutex_);
    verified_digest_ = fast_digest;
  }

  const PasswordHash hash;

 private:
  mutable Mutex mutex_;
  std::optional<Digest> verified_digest_ ABSL_GUARDED_BY(mutex_);
};

struct Authenticator::Directory {
  [[nodiscard]] UserPointer find_user(std::string_view name) const {
    const auto entry = users.find(absl::string_view(name.data(), name.size()));
    return entry != users.end() ? entry->second : nullptr;
  }

  absl::flat_hash_map<std::string, UserPointer> users;
  // Stands in for the hash of a user that has no scrypt hash. It has the highest cost in the file, if any.
  PasswordHash dummy_hash = PasswordHash::create(generate_password(), std::nullopt);
};

struct Authenticator::Attempt {
  AttemptKey key;
  std::string password;
  // These two are set before the notification.
  UserPointer user;  // If the password is right.
  bool is_refused = false;
  Signal finished;
};

Authenticator::Authenticator(std::vector<Executor*> hashing_executors)
    : hashing_executors_(std::move(hashing_executors)), directory_(std::make_shared<Directory>()) {}

void Authenticator::replace_users(std::vector<UserEntry> entries) {
  const std::shared_ptr<const Directory> previous = get_directory();
  const auto directory = std::make_shared<Directory>();
  for (UserEntry& entry : entries) {
    std::optional<PasswordHash::ScryptCost>& dummy_cost = directory->dummy_hash.cost;
    if (const auto& cost = entry.password_hash.cost;
        cost && (!dummy_cost || cost->get_work() > dummy_cost->get_work())) {
      dummy_cost = cost;
    }
    UserPointer user = previous->find_user(entry.name);
    const bool keeps_password = user && user->password->hash == entry.password_hash;
    if (!keeps_password || user->permissions != entry.permissions) {
      const auto version = std::make_shared<User>();
      version->permissions = std::move(entry.permissions);
      version->name = entry.name;
      version->password = keeps_password ? user->password : std::make_shared<User::Password>(entry.password_hash);
      user = version;
    }
    directory->users.emplace(std::move(entry.name), std::move(user));
  }
  {
    const MutexLock lock(mutex_);
    directory_ = directory;
  }
  for (const auto& [name, user] : previous->users) {
    if (directory->find_user(name) != user) user->is_outdated = true;
  }
  ++generation_;
}

Task<Result<UserPointer>> Authenticator::authenticate_user(std::string_view host, std::string_view name,
                                                           std::string_view password) {
  if (name.size() > kMaxUserNameBytes || password.size() > kMaxPasswordBytes) co_return make_denial(name);
  std::shared_ptr<Attempt> attempt;
  for (bool needs_delay = get_guess_expiry_time(host, name).load() > get_current_time() + kGuessBurstDuration;
       !attempt;) {
    const std::shared_ptr<const Directory> directory = get_directory();
    const UserPointer user = directory->find_user(name);
    const Digest digest = (user ? user->password->hash : directory->dummy_hash).compute_fast_digest(password);
    // A generated password cannot be guessed. For a chosen one, the absence of a prompt reply would reveal a wrong
    // guess.
    if (user && (!needs_delay || !user->password->hash.cost) && user->password->is_verified(digest)) co_return user;
    if (!directory->dummy_hash.cost) co_return make_denial(name);
    if (std::exchange(needs_delay, false)) {
      co_await sleep_for(kGuessDelay);
    } else {
      attempt = start_attempt(host, {std::string(name), digest}, password);
    }
  }
  co_await attempt->finished.wait_for_change(0);
  if (attempt->is_refused)
    co_return make_error(ErrorCode::kUnavailable, "too many passwords await verification; retry");
  if (!attempt->user) co_return make_denial(name);
  co_return attempt->user;
}

tl::unexpected<Error> Authenticator::make_denial(std::string_view name) {
  if (const TimePoint now = get_current_time(); now - last_warning_time_.load() >= kWarningInterval) {
    last_warning_time_ = now;
    // An unknown name is not logged, since it may be a misplaced password.
    spdlog::warn("AUTH failed for {}",
                 get_directory()->find_user(name) ? fmt::format("user {}", name) : "an unknown user");
  }
  return make_error(ErrorCode::kPermissionDenied, "invalid username-password pair or user is disabled.");
}

UserPointer Authenticator::find_current_version(const User& user) const {
  const UserPointer current = get_directory()->find_user(user.name);
  return current && current->password == user.password ? current : nullptr;
}

std::shared_ptr<const Authenticator::Directory> Authenticator::get_directory() const {
  const MutexLock lock(mutex_);
  return directory_;
}

std::atomic<TimePoint>& Authenticator::get_guess_expiry_time(std::string_view host, std::string_view name) {
  return guess_expiry_times_[absl::HashOf(host, name) % guess_expiry_times_.size()];
}

std::shared_ptr<Authenticator::Attempt> Authenticator::start_attempt(std::string_view host, const AttemptKey& key,
                                                                     std::string_view password) {
  const MutexLock lock(mutex_);
  if (const auto entry = attempts_.find(key); entry != attempts_.end()) return entry->second;
  const TimePoint now = get_current_time();
  std::atomic<TimePoint>& expiry_time = get_guess_expiry_time(host, key.first);
  expiry_time = std::min(std::max(expiry_time.load(), now) + kGuessInterval, now + kMaxGuessLifetime);
  std::shared_ptr<Attempt> attempt = attempts_[key] = std::make_shared<Attempt>();
  attempt->key = key;
  attempt->password = password;
  queue_.push_item(host, key.first, attempt);
  if (attempts_.size() <= kMaxPendingHashCount) {
    hashing_executors_[next_executor_index_++ % hashing_executors_.size()]->post([this] { run_next_attempt(); });
    return attempt;
  }
  const std::shared_ptr<Attempt> refused = queue_.pop_excess_item();
  attempts_.erase(refused->key);
  refused->is_refused = true;
  refused->finished.notify_all();
  return attempt;
}

// Runs even if its clients have disconnected, so that their next attempt succeeds at once.
void Authenticator::run_next_attempt() {
  MutexLock queue_lock(mutex_);
  const std::shared_ptr<Attempt> attempt = queue_.pop_next_item();
  queue_lock.unlock();
  const std::shared_ptr<const Directory> directory = get_directory();
  const UserPointer user = directory->find_user(attempt->key.first);
  const std::string_view password = attempt->password;
  if (!user || !user->password->hash.cost) std::ignore = directory->dummy_hash.verify_password(password);
  if (user && user->password->hash.verify_password(password)) {
    user->password->set_verified(user->password->hash.compute_fast_digest(password));
    attempt->user = user;
  }
  {
    const MutexLock lock(mutex_);
    attempts_.erase(attempt->key);
  }
  attempt->finished.notify_all();
}

}  // namespace fstore
