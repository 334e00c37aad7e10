#include "quorum/member/log_member.h"

#include <spdlog/spdlog.h>

namespace fstore::quorum {
namespace {

// Of one channel. A client that exceeds either is disconnected.
constexpr size_t kMaxWaitingRequestCount = 64;
constexpr size_t kMaxUnsentBytes = 2 * kMaxBatchBytes;
// Clients send a request at least every second, or reconnect for their next one.
constexpr Duration kIdleTimeout = 60s;

}  // namespace

Task<Status> LogMember::open_disk() {
  const Result<DiskContents> contents = co_await file_.open_file(options_.new_disk_id);
  FSTORE_CO_RETURN_IF_ERROR(contents);
  disk_id_ = contents->disk_id.value_or(0);
  for (const auto& [id, frames] : contents->generations) {
    generations_.emplace(id, std::make_shared<StoredGeneration>(file_, id, frames));
    spdlog::info("found generation {}, which ends before batch {}", id.to_string(), frames.back().end_index);
  }
  co_return Status();
}

template <typename Request>
Task<> LogMember::answer_request(Channel& channel, Request request) {
  typename Request::Reply reply = co_await execute_request(request);
  reply.request_id = request.request_id;
  channel.send_message(encode_message(reply));
}

Task<> LogMember::serve_channel(std::unique_ptr<Channel> channel) {
  const ChannelPointer client = std::move(channel);
  TaskGroup requests;
  while (requests.get_task_count() <= kMaxWaitingRequestCount && client->get_unsent_bytes() <= kMaxUnsentBytes) {
    const Result<SharedBytes> message = co_await client->receive_message(kIdleTimeout);
    if (!message) co_return;
    const Status status = Requests::dispatch_message(**message, [&]<typename Request>(const Request& request) {
      if constexpr (std::is_same_v<Request, Append>) {
        handle_request(client, request, *message);
      } else {
        requests.spawn(answer_request(*client, request));
      }
    });
    if (!status) co_return spdlog::warn("closing a connection: {}", status.error().message);
  }
  spdlog::warn("closing a connection with {} waiting requests and {} unsent bytes", requests.get_task_count(),
               client->get_unsent_bytes());
}

Description LogMember::describe_member() const {
  Description description{.process_id = options_.process_id,
                          .disk_id = disk_id_,
                          .machine_id = options_.machine_id,
                          .zone = options_.zone,
                          .capacity_bytes = file_.get_capacity_bytes(),
                          .used_bytes = file_.get_used_bytes()};
  for (const auto& [id, generation] : generations_) {
    if (!generation->is_erased()) description.generations.push_back(generation->get_state());
  }
  return description;
}

void LogMember::handle_request(const ChannelPointer& channel, const Append& request, SharedBytes owner) {
  const auto send_state = [this, id = request.generation, weak_channel = std::weak_ptr(channel)] {
    if (const ChannelPointer client = weak_channel.lock()) client->send_message(encode_message(make_reply(id)));
  };
  const std::shared_ptr<StoredGeneration> generation = find_generation(request.generation);
  if (!generation || !generation->append_batch(request, std::move(owner), send_state)) send_state();
}

Task<Description> LogMember::execute_request(Describe /*request*/) const { co_return describe_member(); }

Task<StateReply> LogMember::execute_request(Create request) {
  const GenerationId id = request.generation;
  if (request.process_id == options_.process_id && !tombstones_.contains(id) && !generations_.contains(id)) {
    generations_.emplace(id, std::make_shared<StoredGeneration>(file_, id));
    spdlog::info("creating generation {}", id.to_string());
  }
  if (const auto generation = find_generation(id)) co_await generation->wait_until_created();
  co_return make_reply(id);
}

Task<StateReply> LogMember::execute_request(Probe request) const { co_return make_reply(request.generation); }

Task<StateReply> LogMember::execute_request(Seal request) {
  if (const auto generation = find_generation(request.generation)) generation->seal();
  co_return make_reply(request.generation);
}

Task<StateReply> LogMember::execute_request(Read request) {
  const std::shared_ptr<StoredGeneration> generation = find_generation(request.generation);
  if (!generation) co_return make_reply(request.generation);
  std::vector<std::string> batches = co_await generation->read_batches(request.index);
  co_return StateReply{.state = generation->get_state(), .batches = std::move(batches)};
}

Task<StateReply> LogMember::execute_request(Delete request) {
  tombstones_.insert(request.generation);
  if (const auto generation = find_generation(request.generation)) {
    spdlog::info("deleting generation {}", request.generation.to_string());
    co_await generation->erase_all_frames();
  }
  // Also those whose requester has disconnected.
  std::erase_if(generations_, [](const auto& entry) { return entry.second->is_erased(); });
  co_return make_reply(request.generation);
}

Task<StateReply> LogMember::execute_request(Trim request) {
  if (const auto generation = find_generation(request.generation)) co_await generation->trim_batches(request.index);
  co_return make_reply(request.generation);
}

std::shared_ptr<StoredGeneration> LogMember::find_generation(GenerationId id) const {
  const auto found = generations_.find(id);
  return found == generations_.end() ? nullptr : found->second;
}

StateReply LogMember::make_reply(GenerationId id) const {
  const std::shared_ptr<StoredGeneration> generation = find_generation(id);
  if (!generation) return {.state = {id}};
  return {.state = generation->get_state(), .next_position = generation->get_next_position()};
}

}  // namespace fstore::quorum
