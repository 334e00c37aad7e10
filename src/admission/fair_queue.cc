#include "admission/fair_queue.h"

#include <algorithm>

namespace fstore {
namespace {

// Bounds the memory for the usage of tenants that have no queued request.
constexpr size_t kMaxIdleFlowCount = 4096;

}  // namespace

tl::unexpected<Error> FairQueue::Entry::make_refusal_error(std::string_view resource) const {
  if (is_shed_) return make_error(ErrorCode::kOverloaded, "{} is overloaded", resource);
  return make_error(ErrorCode::kUnavailable, "timeout while queued for {}", resource);
}

FairQueue::~FairQueue() {
  while (!is_empty()) remove_entry(*refusal_order_.begin());
}

void FairQueue::push(Entry& entry, const RequestContext& request, uint64_t cost, TimePoint now) {
  FSTORE_CHECK(!entry.is_queued());
  Flow& flow = find_or_create_flow(request);
  entry.queue_ = this;
  entry.flow_ = &flow;
  entry.cost_ = cost;
  entry.push_time_ = now;
  entry.is_shed_ = request.is_sheddable && now + options_.target_delay < request.deadline;
  entry.refusal_time_ = entry.is_shed_ ? now + options_.target_delay : request.deadline;
  refusal_order_.insert(refusal_order_.end(), entry);
  if (flow.entries.empty()) ++waiting_flow_count_;
  flow.entries.push_back(entry);
  flow.queued_cost += cost;
  Class& request_class = get_class(request.priority);
  if (request_class.entry_count++ == 0) request_class.start_tag = std::max(request_class.start_tag, virtual_time_);
  entry_count_.store(get_entry_count() + 1, std::memory_order_relaxed);
}

FairQueue::Entry* FairQueue::pop(TimePoint now) {
  if (is_empty()) return nullptr;
  Class& request_class = *std::ranges::min_element(
      classes_, {}, [](const Class& candidate) { return std::pair(candidate.entry_count == 0, candidate.start_tag); });
  while (request_class.turn_order.begin()->entries.empty()) remove_flow(*request_class.turn_order.begin());
  Flow& flow = *request_class.turn_order.begin();
  Entry& entry = flow.entries.front();
  virtual_time_ = request_class.start_tag;
  // It also advances while only new tenants are served, which would otherwise starve every tenant that has had a turn.
  const double elapsed_time =
      static_cast<double>(entry.cost_) / flow.weight / static_cast<double>(request_class.entry_count);
  request_class.virtual_time = std::max(flow.start_tag, request_class.virtual_time + (flow.is_new ? elapsed_time : 0));
  charge_flow(flow, entry.cost_);
  remove_entry(entry);
  admitted_count_.increment();
  wait_durations_.record_duration(std::max(now - entry.push_time_, Duration::zero()));
  return &entry;
}

FairQueue::Entry* FairQueue::pop_refused(TimePoint now) {
  if (is_empty() || now < get_next_refusal_time()) return nullptr;
  Entry& entry = *refusal_order_.begin();
  remove_entry(entry);
  (entry.is_shed_ ? shed_count_ : expired_count_).increment();
  return &entry;
}

void FairQueue::charge_cost(const RequestContext& request, uint64_t cost) {
  if (!is_empty()) charge_flow(find_or_create_flow(request), cost);
}

uint64_t FairQueue::get_queued_cost(Priority priority, TenantId tenant) const {
  const Flow* flow = find_flow(priority, tenant);
  return flow != nullptr ? flow->queued_cost : 0;
}

bool FairQueue::is_over_share(Priority priority, TenantId tenant) const {
  return find_flow(priority, tenant) != nullptr;
}

QueueStatistics FairQueue::get_statistics() const {
  return {.queued_count = get_entry_count(),
          .admitted_count = admitted_count_.get_value(),
          .shed_count = shed_count_.get_value(),
          .expired_count = expired_count_.get_value(),
          .cancelled_count = cancelled_count_.get_value(),
          .wait_durations = wait_durations_.get_counts()};
}

const FairQueue::Flow* FairQueue::find_flow(Priority priority, TenantId tenant) const {
  const auto& flows = classes_[static_cast<size_t>(priority)].flows;
  const auto flow = flows.find(tenant);
  return flow != flows.end() ? flow->second : nullptr;
}

FairQueue::Flow& FairQueue::find_or_create_flow(const RequestContext& request) {
  Class& request_class = get_class(request.priority);
  if (request_class.flows.size() > 2 * request_class.entry_count + kMaxIdleFlowCount) forget_usage(request_class);
  Flow*& flow = request_class.flows[request.tenant];
  if (flow == nullptr) {
    if (free_flows_.empty()) free_flows_.push_back(&flow_storage_.emplace_back());
    flow = free_flows_.back();
    free_flows_.pop_back();
    flow->tenant = request.tenant;
    flow->priority = request.priority;
    flow->is_new = true;
    flow->start_tag = request_class.virtual_time;
    request_class.turn_order.insert(*flow);
  }
  flow->weight = request.weight;
  return *flow;
}

void FairQueue::remove_flow(Flow& flow) {
  Class& request_class = get_class(flow.priority);
  request_class.turn_order.erase(request_class.turn_order.iterator_to(flow));
  request_class.flows.erase(flow.tenant);
  free_flows_.push_back(&flow);
}

void FairQueue::charge_flow(Flow& flow, uint64_t cost) {
  Class& request_class = get_class(flow.priority);
  request_class.start_tag = std::max(request_class.start_tag, virtual_time_) +
                            static_cast<double>(cost) / options_.class_shares[static_cast<size_t>(flow.priority)];
  request_class.turn_order.erase(request_class.turn_order.iterator_to(flow));
  flow.start_tag += static_cast<double>(cost) / flow.weight;
  flow.is_new = false;
  request_class.turn_order.insert(flow);
}

// The flows that remain keep their order.
void FairQueue::forget_usage(Class& request_class) {
  request_class.virtual_time = 0;
  for (auto next = request_class.turn_order.begin(); next != request_class.turn_order.end();) {
    Flow& flow = *next++;
    flow.start_tag = 0;
    flow.is_new = true;
    if (flow.entries.empty()) remove_flow(flow);
  }
}

void FairQueue::remove_entry(Entry& entry) {
  Flow& flow = *entry.flow_;
  entry.queue_ = nullptr;
  refusal_order_.erase(refusal_order_.iterator_to(entry));
  flow.entries.erase(flow.entries.iterator_to(entry));
  if (flow.entries.empty()) --waiting_flow_count_;
  flow.queued_cost -= entry.cost_;
  --get_class(flow.priority).entry_count;
  entry_count_.store(get_entry_count() - 1, std::memory_order_relaxed);
  if (!is_empty()) return;
  // Usage counts only within one period of contention.
  virtual_time_ = 0;
  for (Class& request_class : classes_) {
    request_class.start_tag = 0;
    forget_usage(request_class);
  }
}

void FairQueue::cancel_entry(Entry& entry) {
  remove_entry(entry);
  cancelled_count_.increment();
}

}  // namespace fstore
