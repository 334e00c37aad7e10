#pragma once

#include <list>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"

namespace fstore {

// The connections that have not logged in yet, oldest first. At --max-clients, they give way to new ones. Thread-safe.
class AnonymousConnections {
 public:
  // Lists a socket for as long as it exists. It is destroyed before the socket is closed.
  class Entry {
   public:
    Entry(AnonymousConnections& connections, int descriptor, TimePoint start_time);
    ~Entry();
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

   private:
    friend class AnonymousConnections;

    AnonymousConnections& connections_;
    const int descriptor_;
    const TimePoint start_time_;
    std::list<Entry*>::iterator iterator_;  // The list's end after an eviction. Guarded by its mutex.
  };

  // Shuts the oldest socket down, after which its owner closes it. Returns false if none has had time to log in.
  bool try_evict_oldest(TimePoint now);

 private:
  Mutex mutex_;
  std::list<Entry*> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace fstore
