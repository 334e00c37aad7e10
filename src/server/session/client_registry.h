// The clients of a node, for CLIENT LIST and CLIENT KILL.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/primary/write.h"
#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"
#include "server/auth/login.h"
#include "server/session/anonymous_connections.h"
#include "server/session/report_queue.h"

namespace fstore {

class ClientRegistry;

struct ClientIdentity {
  std::string address;  // Empty without a socket.
  std::string name;
  std::string user;        // Empty until the client is authenticated.
  ClientId routed_id = 0;  // Of the present client of a router's stream, or 0.
};

// One connection, whichever thread serves it. Thread-safe.
class ClientEntry {
 public:
  ClientEntry(ClientRegistry& registry, ClientId id, TimePoint now)
      : activity_time_(now), registry_(registry), id_(id), connection_time_(now) {}
  ~ClientEntry();
  ClientEntry(const ClientEntry&) = delete;
  ClientEntry& operator=(const ClientEntry&) = delete;

  // The owner of the socket passes -1 before it closes the socket.
  void set_descriptor(int descriptor);
  // For a stream of a router's link, which has no socket.
  void set_address(std::string address);
  // For a stream. disconnect() calls `handler` with its argument, on any thread. It must not use this entry.
  void set_disconnect_handler(std::function<void(ClientIdentity)> handler);
  void set_routed_id(ClientId id) { routed_id_.store(id, std::memory_order_relaxed); }
  void set_names(std::string_view name, std::string_view user);
  // Keeps a copy of `login`, since an idle session does not refresh its own.
  void set_login(const Login& login);
  // Lists the connection as anonymous if its user has been deleted or has another password.
  void refresh_login();
  // Called at most once.
  void exempt_from_client_limit();
  void record_activity(TimePoint now) { activity_time_.store(now, std::memory_order_relaxed); }

  [[nodiscard]] ClientId get_id() const { return id_; }
  [[nodiscard]] TimePoint get_connection_time() const { return connection_time_; }
  [[nodiscard]] TimePoint get_activity_time() const { return activity_time_.load(std::memory_order_relaxed); }
  [[nodiscard]] ClientIdentity get_identity();
  [[nodiscard]] bool is_stream();
  // Absent without an AUTH.
  [[nodiscard]] std::optional<Login> get_login();
  // Shuts the socket down, after which its thread closes it. A stream may have passed from `client` to another.
  void disconnect(const ClientIdentity& client);

 private:
  void update_anonymous_entry() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<TimePoint> activity_time_;
  std::atomic<ClientId> routed_id_ = 0;
  std::atomic<bool> is_exempt_ = false;
  ClientRegistry& registry_;
  const ClientId id_;
  const TimePoint connection_time_;
  Mutex mutex_;
  int descriptor_ ABSL_GUARDED_BY(mutex_) = -1;
  std::function<void(ClientIdentity)> disconnect_handler_ ABSL_GUARDED_BY(mutex_);
  ClientIdentity identity_ ABSL_GUARDED_BY(mutex_);
  std::optional<Login> login_ ABSL_GUARDED_BY(mutex_);
  std::optional<AnonymousConnections::Entry> anonymous_entry_ ABSL_GUARDED_BY(mutex_);
};

// Thread-safe. It outlives its entries.
class ClientRegistry {
 public:
  // The client is listed for as long as the entry exists.
  std::shared_ptr<ClientEntry> add_client(ClientId id, TimePoint now);
  // In the order of their ids.
  [[nodiscard]] std::vector<std::shared_ptr<ClientEntry>> list_clients() const;
  // The clients that do not count toward --max-clients.
  [[nodiscard]] size_t get_exempt_count() const { return exempt_count_; }
  AnonymousConnections& get_anonymous_connections() { return anonymous_connections_; }
  // Of the reports that these clients have requested.
  ReportQueue& get_report_queue() { return reports_; }

 private:
  friend class ClientEntry;

  AnonymousConnections anonymous_connections_;
  ReportQueue reports_;
  std::atomic<size_t> exempt_count_ = 0;
  mutable Mutex mutex_;
  std::map<ClientId, std::weak_ptr<ClientEntry>> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
