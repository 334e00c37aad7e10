#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

#include "runtime/base/file_descriptor.h"
#include "runtime/base/scheduling.h"
#include "runtime/client/resp.h"

namespace fstore::bench {

// A fixed reply of the shop workload's mean size for each kind of read, and +OK for anything else.
class NullReplies {
 public:
  NullReplies();

  // Returns false if `request` is not a command or `output` is too large, so that the connection must close.
  bool append_reply(client::Reply request, std::string& output) const;

 private:
  std::map<std::string_view, std::string> replies_;
};

// Answers with NullReplies until `is_stopped`. It does no other work, so it shows the limit that the kernel and the
// generator set.
void run_null_server(const FileDescriptor& listener, uint32_t thread_count, const CpuList& cpus, Duration poll_time,
                     const std::atomic<bool>& is_stopped);

}  // namespace fstore::bench
