#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

#include "runtime/base/busy_poller.h"
#include "runtime/base/bytes.h"
#include "runtime/base/file_descriptor.h"
#include "runtime/base/scheduling.h"
#include "runtime/client/resp.h"

namespace fstore::bench {

struct NullReply {
  std::string text;
  uint32_t lookup_count = 0;  // The leaves that a database needs for this reply.
};

// A fixed reply of the shop workload's mean size for each kind of read, and +OK for anything else.
class NullReplies {
 public:
  NullReplies();

  // Returns null if `request` is not a command or `output` is too large, so that the connection must close.
  [[nodiscard]] const NullReply* find_reply(client::Reply request, const std::string& output) const;

 private:
  std::map<std::string_view, NullReply> replies_;
  NullReply default_reply_{"+OK\r\n"};
};

// tools/commands/bench_command.cc describes each field.
struct NullServerOptions {
  uint32_t thread_count = 2;
  CpuList cpus;
  Duration poll_time = kDefaultBusyPollTime;
  std::string file_path;
  double miss_percent = 70;
  size_t read_size = 8 * kKiB;
};

// Answers with NullReplies until `is_stopped`, or until a read of the file fails. With a file, `miss_percent` of the
// lookups first read a random block of it. It does no other work, so it shows the limit that the kernel, the device and
// the generator set.
Status run_null_server(const FileDescriptor& listener, const NullServerOptions& options,
                       const std::atomic<bool>& is_stopped);

}  // namespace fstore::bench
