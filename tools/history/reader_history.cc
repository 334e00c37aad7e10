#include "tools/history/reader_history.h"

#include <algorithm>
#include <utility>

#include "tools/history/history_file.h"

namespace fstore::history {

void ClockAligner::add_writer_event(const Event& event) {
  const auto* result = std::get_if<WriteResult>(&event);
  if (result != nullptr && result->outcome == Outcome::kOk) send_times_[result->position] = result->intended_time;
}

void ClockAligner::add_answer(const Read& read) {
  const auto send_time = has_position(read.outcome) ? send_times_.find(read.position) : send_times_.end();
  if (send_time == send_times_.end()) return;
  offset_ = std::max(offset_.value_or(Duration::min()), send_time->second - read.receive_time);
}

std::optional<Duration> ClockAligner::take_offset() { return std::exchange(offset_, std::nullopt); }

Status check_reader_history(const std::string& path, ClockAligner& aligner, Checker& checker) {
  bool has_writes = false;
  FSTORE_RETURN_IF_ERROR(read_history_file(path, [&](const Event& event) {
    if (const auto* read = std::get_if<Read>(&event)) aligner.add_answer(*read);
    has_writes |= std::holds_alternative<WriteRequest>(event);
  }));
  const std::optional<Duration> offset = aligner.take_offset();
  if (has_writes) return make_error(ErrorCode::kInvalidArgument, "{} has writes; record it with --null-target", path);
  if (!offset) return make_error(ErrorCode::kInvalidArgument, "{} has no answer at the position of a write", path);

  checker.begin_reader_history();
  const Status status = read_history_file(path, [&](Event&& event) {
    auto* read = std::get_if<Read>(&event);
    if (read == nullptr) return;
    for (TimePoint* time : {&read->intended_time, &read->send_time, &read->receive_time}) *time += *offset;
    if (read->connect_time) *read->connect_time += *offset;
    checker.add_event(std::move(event));
  });
  checker.finish_history();
  return status;
}

}  // namespace fstore::history
