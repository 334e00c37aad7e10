#include "router/session/read_waits.h"

#include <algorithm>

namespace fstore::router {
namespace {

constexpr std::array<std::string_view, 3> kCauses = {"BEHIND", "STALE", "LOADING"};
constexpr size_t kStaleIndex = 1;
// A node that stops or is short of memory shortens a wait to kDefaultWaitTimeout. This allows for its clock's rate.
constexpr Duration kWaitTolerance = 50ms;
// A node whose reported proof of freshness is older may be unable to get another.
constexpr Duration kMaxProofAge = 500ms;

size_t find_cause_index(std::string_view reply) {
  size_t index = 0;
  while (index < kCauses.size() && !is_error(reply, kCauses[index])) ++index;
  return index;
}

Duration get_remaining_wait(const RoutedRequest& request, TimePoint now) {
  return request.options.wait_timeout - request.wait_credit - (now - request.start_time);
}

}  // namespace

bool ReadWaits::is_wait_refusal(std::string_view reply) { return find_cause_index(reply) < kCauses.size(); }

bool ReadWaits::has_wait_expired(const RoutedRequest& request, TimePoint now) {
  return get_remaining_wait(request, now) <= 0s;
}

// A repetition gets up to kDefaultWaitTimeout, however late it is.
Duration ReadWaits::get_attempt_timeout(const RoutedRequest& request, TimePoint now) {
  const Duration timeout = std::max(get_remaining_wait(request, request.start_time), Duration());
  return std::min(timeout, std::max(get_remaining_wait(request, now), kDefaultWaitTimeout));
}

// The cause of its own wait is not known yet, so it gets the largest credit. try_continue_wait() corrects that.
void ReadWaits::start_wait(RoutedRequest& request, TimePoint now) const {
  request.start_time = now;
  for (const FailedWait& wait : failed_waits_) {
    request.wait_credit = std::max(request.wait_credit, wait.get_credit(request));
  }
}

void ReadWaits::limit_pinned_credit(RoutedRequest& request, const Backend& node, TimePoint now) const {
  request.wait_credit = get_credit(request, kStaleIndex, node, now);
}

Duration ReadWaits::get_credit(const RoutedRequest& request, size_t cause_index, const Backend& node,
                               TimePoint now) const {
  const FailedWait& failed_wait = failed_waits_[cause_index];
  // A node that had received the whole pipeline would have got this read's proof during the earlier wait.
  const std::optional<Duration> bound = request.options.max_staleness;
  const bool expects_proof = cause_index == kStaleIndex && (!bound || bound > failed_wait.max_staleness) &&
                             now - node.report.get_proof_time() <= kMaxProofAge + 2 * node.round_trip_time;
  return expects_proof ? Duration() : failed_wait.get_credit(request);
}

bool ReadWaits::try_continue_wait(RoutedRequest& request, std::string_view reply, TimePoint send_time,
                                  const Backend& node, TimePoint now) const {
  const Duration credit = std::min(request.wait_credit, get_credit(request, find_cause_index(reply), node, now));
  const bool had_other_cause = std::exchange(request.wait_credit, credit) > credit;
  const Duration remaining_wait = get_remaining_wait(request, now);
  if (had_other_cause) return remaining_wait > 0s;
  return remaining_wait > kWaitTolerance && now - send_time >= kDefaultWaitTimeout - kWaitTolerance;
}

void ReadWaits::record_refusal(const RoutedRequest& request, std::string_view reply, TimePoint now) {
  failed_waits_[find_cause_index(reply)] = {request.start_time - request.wait_credit, now,
                                            request.options.max_staleness};
}

Duration ReadWaits::FailedWait::get_credit(const RoutedRequest& request) const {
  return std::max(Duration(), std::min(end_time, request.start_time) - std::max(request.arrival_time, start_time));
}

}  // namespace fstore::router
