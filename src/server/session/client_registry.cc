#include "server/session/client_registry.h"

#include <fmt/core.h>

#include "runtime/base/address.h"

namespace fstore {
namespace {

// Readers take the registry's lock for each new connection, so a listing releases it after this many entries.
constexpr size_t kEntriesPerLock = 256;

}  // namespace

ClientEntry::~ClientEntry() {
  if (is_exempt_) --registry_.exempt_count_;
  const MutexLock lock(registry_.mutex_);
  registry_.entries_.erase(id_);
}

void ClientEntry::set_descriptor(int descriptor) {
  const MutexLock lock(mutex_);
  descriptor_ = descriptor;
  update_anonymous_entry();
}

void ClientEntry::set_address(std::string address) {
  const MutexLock lock(mutex_);
  identity_.address = std::move(address);
}

void ClientEntry::set_disconnect_handler(std::function<void(ClientIdentity)> handler) {
  const MutexLock lock(mutex_);
  disconnect_handler_ = std::move(handler);
}

void ClientEntry::set_names(std::string_view name, std::string_view user) {
  const MutexLock lock(mutex_);
  identity_.name = name;
  identity_.user = user;
  update_anonymous_entry();
}

void ClientEntry::set_login(const Login& login) {
  const MutexLock lock(mutex_);
  login_ = login;
  update_anonymous_entry();
}

void ClientEntry::exempt_from_client_limit() {
  is_exempt_ = true;
  ++registry_.exempt_count_;
}

void ClientEntry::refresh_login() {
  const MutexLock lock(mutex_);
  update_anonymous_entry();
}

void ClientEntry::update_anonymous_entry() {
  if (login_) login_->refresh_user();
  const bool is_authenticated = login_ ? login_->is_authenticated() : !identity_.user.empty();
  if (descriptor_ < 0 || is_authenticated) return anonymous_entry_.reset();
  if (!anonymous_entry_) anonymous_entry_.emplace(registry_.anonymous_connections_, descriptor_, connection_time_);
}

ClientIdentity ClientEntry::get_identity() {
  const MutexLock lock(mutex_);
  if (identity_.address.empty() && descriptor_ >= 0) identity_.address = get_peer_address(descriptor_);
  identity_.routed_id = routed_id_.load(std::memory_order_relaxed);
  return identity_;
}

bool ClientEntry::is_stream() {
  const MutexLock lock(mutex_);
  return disconnect_handler_ != nullptr;
}

std::optional<Login> ClientEntry::get_login() {
  const MutexLock lock(mutex_);
  return login_;
}

void ClientEntry::disconnect(const ClientIdentity& client) {
  const MutexLock lock(mutex_);
  if (descriptor_ >= 0) shutdown(descriptor_, SHUT_RDWR);
  if (disconnect_handler_) disconnect_handler_(client);
}

std::shared_ptr<ClientEntry> ClientRegistry::add_client(ClientId id, TimePoint now) {
  auto entry = std::make_shared<ClientEntry>(*this, id, now);
  const MutexLock lock(mutex_);
  entries_.emplace_hint(entries_.end(), id, entry);
  return entry;
}

std::vector<std::shared_ptr<ClientEntry>> ClientRegistry::list_clients() const {
  std::vector<std::shared_ptr<ClientEntry>> clients;
  for (ClientId next_id = 0;;) {
    const MutexLock lock(mutex_);
    auto entry = entries_.lower_bound(next_id);
    for (size_t count = 0; count < kEntriesPerLock && entry != entries_.end(); ++count, ++entry) {
      if (auto client = entry->second.lock()) clients.push_back(std::move(client));
    }
    if (entry == entries_.end()) return clients;
    next_id = entry->first;
  }
}

}  // namespace fstore
