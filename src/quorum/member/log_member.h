#pragma once

#include <map>
#include <memory>
#include <set>

#include "quorum/member/stored_generation.h"
#include "runtime/net/transport.h"

namespace fstore::quorum {

struct MemberOptions {
  // Holds a minute of 10,000 syncs a second with room to spare.
  uint64_t capacity_bytes = 4 * kGiB;
  std::string zone;
  uint64_t machine_id = 0;
  // These two are random and not 0.
  uint64_t process_id = 0;
  uint64_t new_disk_id = 0;
};

// A log node without its threads and sockets. It only answers requests, and has no access to the store. It is used on
// one executor.
class LogMember {
 public:
  LogMember(MemberOptions options, LogDisk& disk)
      : options_(std::move(options)), file_(disk, options_.capacity_bytes) {}

  // Must succeed before the first serve_channel().
  Task<Status> open_disk();
  // Returns when the channel breaks, or delivers a malformed request.
  Task<> serve_channel(std::unique_ptr<Channel> channel);

  [[nodiscard]] Description describe_member() const;
  [[nodiscard]] const FrameFile& get_file() const { return file_; }

 private:
  // Callbacks keep a weak pointer, so that they do not outlive the channel.
  using ChannelPointer = std::shared_ptr<Channel>;

  void handle_request(const ChannelPointer& channel, const Append& request, SharedBytes owner);
  template <typename Request>
  Task<> answer_request(Channel& channel, Request request);
  [[nodiscard]] Task<Description> execute_request(Describe request) const;
  Task<StateReply> execute_request(Create request);
  [[nodiscard]] Task<StateReply> execute_request(Probe request) const;
  Task<StateReply> execute_request(Seal request);
  Task<StateReply> execute_request(Read request);
  Task<StateReply> execute_request(Trim request);
  Task<StateReply> execute_request(Delete request);
  [[nodiscard]] std::shared_ptr<StoredGeneration> find_generation(GenerationId id) const;
  [[nodiscard]] StateReply make_reply(GenerationId id) const;

  const MemberOptions options_;
  uint64_t disk_id_ = 0;
  FrameFile file_;
  std::map<GenerationId, std::shared_ptr<StoredGeneration>> generations_;
  // They need not be stored: no Create that was sent before a restart names the next process.
  std::set<GenerationId> tombstones_;
};

}  // namespace fstore::quorum
