#include "server/session/anonymous_connections.h"

#include <sys/socket.h>

namespace fstore {
namespace {

// Without it, the connections of a burst would evict each other.
constexpr Duration kMinEvictionAge = 500ms;

}  // namespace

AnonymousConnections::Entry::Entry(AnonymousConnections& connections, int descriptor, TimePoint start_time)
    : connections_(connections), descriptor_(descriptor), start_time_(start_time) {
  const MutexLock lock(connections_.mutex_);
  iterator_ = connections_.entries_.insert(connections_.entries_.end(), this);
}

AnonymousConnections::Entry::~Entry() {
  const MutexLock lock(connections_.mutex_);
  if (iterator_ != connections_.entries_.end()) connections_.entries_.erase(iterator_);
}

bool AnonymousConnections::try_evict_oldest(TimePoint now) {
  const MutexLock lock(mutex_);
  if (entries_.empty() || now - entries_.front()->start_time_ < kMinEvictionAge) return false;
  shutdown(entries_.front()->descriptor_, SHUT_RDWR);
  entries_.front()->iterator_ = entries_.end();
  entries_.pop_front();
  return true;
}

}  // namespace fstore
