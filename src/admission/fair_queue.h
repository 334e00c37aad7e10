// The queue in front of every contended resource. See journal/admission.md.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <vector>

#include "admission/queue_statistics.h"
#include "runtime/base/request_context.h"
#include "runtime/base/result.h"
#include "runtime/metrics/counter.h"

namespace fstore {

// Orders waiting requests by start-time fair queueing, first over the classes and then over the tenants of a class. A
// tenant's own requests stay in order. A tenant that has used less than its share goes before all that have a backlog,
// so only the tenants furthest over their shares wait for long, and only their requests are refused.
//
// The owner calls pop() while its resource has capacity, then pop_refused() until it returns null, and repeats both by
// get_next_refusal_time(). The queue reads no clock, and allocates only when more tenants wait than ever before.
// Not thread-safe, except for get_statistics().
class FairQueue {
  struct Flow;

 public:
  struct Options {
    // The longest wait of a sheddable request. A few service times of the resource keep it busy.
    Duration target_delay = 2ms;
    // Relative, indexed by Priority. A class also gets what the others do not use.
    std::array<double, kPriorityCount> class_shares = {45, 45, 10, 15};
  };

  // A base class of the owner's request. Destroying a queued entry cancels it.
  class Entry {
   public:
    Entry() = default;
    ~Entry() { cancel(); }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;

    [[nodiscard]] bool is_queued() const { return queue_ != nullptr; }
    void cancel() {
      if (is_queued()) queue_->cancel_entry(*this);
    }
    // After pop_refused(): true if the request was shed, and false if its deadline has passed.
    [[nodiscard]] bool is_shed() const { return is_shed_; }
    // After pop_refused(): kOverloaded or kUnavailable. `resource` is a name such as "the disk cache".
    [[nodiscard]] tl::unexpected<Error> make_refusal_error(std::string_view resource) const;

   private:
    friend class FairQueue;

    FairQueue* queue_ = nullptr;
    Flow* flow_ = nullptr;
    uint64_t cost_ = 0;
    TimePoint push_time_;
    TimePoint refusal_time_;
    bool is_shed_ = false;
    boost::intrusive::list_member_hook<> flow_hook_;
    boost::intrusive::set_member_hook<> refusal_hook_;
  };

  FairQueue() : FairQueue(Options()) {}
  explicit FairQueue(const Options& options) : options_(options) {}
  // The remaining entries are no longer queued.
  ~FairQueue();
  FairQueue(const FairQueue&) = delete;
  FairQueue& operator=(const FairQueue&) = delete;

  // `cost` is in any unit that all requests of this queue share.
  void push(Entry& entry, const RequestContext& request, uint64_t cost, TimePoint now);
  // Removes the entry whose turn it is, and charges its cost. Null if the queue is empty.
  Entry* pop(TimePoint now);
  // Removes an entry whose deadline has passed, or that is sheddable and has waited for the target delay. Null if none.
  Entry* pop_refused(TimePoint now);
  // For a cost that is known only after the request has run. It counts only while other requests wait.
  void charge_cost(const RequestContext& request, uint64_t cost);
  // Counts a request that the owner has started without queueing it.
  void record_immediate_admission() { admitted_count_.increment(); }

  [[nodiscard]] bool is_empty() const { return get_entry_count() == 0; }
  [[nodiscard]] size_t get_entry_count() const { return entry_count_.load(std::memory_order_relaxed); }
  [[nodiscard]] size_t get_waiting_tenant_count() const { return waiting_flow_count_; }
  [[nodiscard]] uint64_t get_queued_cost(Priority priority, TenantId tenant) const;
  // True if the tenant has a queued entry, or has used more than the tenants that have one.
  [[nodiscard]] bool is_over_share(Priority priority, TenantId tenant) const;
  // When pop_refused() will next return an entry, or kNoDeadline.
  [[nodiscard]] TimePoint get_next_refusal_time() const {
    return refusal_order_.empty() ? kNoDeadline : refusal_order_.begin()->refusal_time_;
  }
  [[nodiscard]] QueueStatistics get_statistics() const;

 private:
  template <typename T, typename Hook, Hook T::* kMember>
  using MemberHook = boost::intrusive::member_hook<T, Hook, kMember>;

  // The requests of one tenant in one class. It outlives them until the virtual time has reached its tag.
  struct Flow : boost::intrusive::set_base_hook<> {
    bool operator<(const Flow& other) const {
      return start_tag != other.start_tag ? start_tag < other.start_tag : is_new && !other.is_new;
    }

    TenantId tenant = kNoTenant;
    Priority priority = Priority::kBackground;
    bool is_new = true;  // It has not been charged yet.
    float weight = 1;
    double start_tag = 0;  // The virtual time of its next turn.
    uint64_t queued_cost = 0;
    boost::intrusive::list<Entry, MemberHook<Entry, boost::intrusive::list_member_hook<>, &Entry::flow_hook_>> entries;
  };
  struct Class {
    double start_tag = 0;     // In the virtual time of the queue.
    double virtual_time = 0;  // Of its flows.
    size_t entry_count = 0;
    boost::intrusive::multiset<Flow> turn_order;
    boost::unordered_flat_map<TenantId, Flow*> flows;
  };
  struct IsRefusedEarlier {
    bool operator()(const Entry& left, const Entry& right) const { return left.refusal_time_ < right.refusal_time_; }
  };

  Class& get_class(Priority priority) { return classes_[static_cast<size_t>(priority)]; }
  [[nodiscard]] const Flow* find_flow(Priority priority, TenantId tenant) const;
  Flow& find_or_create_flow(const RequestContext& request);
  void remove_flow(Flow& flow);
  void charge_flow(Flow& flow, uint64_t cost);
  void forget_usage(Class& request_class);
  void remove_entry(Entry& entry);
  void cancel_entry(Entry& entry);

  Options options_;
  std::deque<Flow> flow_storage_;
  std::vector<Flow*> free_flows_;
  std::array<Class, kPriorityCount> classes_;
  double virtual_time_ = 0;  // Of the classes.
  size_t waiting_flow_count_ = 0;
  boost::intrusive::multiset<Entry, MemberHook<Entry, boost::intrusive::set_member_hook<>, &Entry::refusal_hook_>,
                             boost::intrusive::compare<IsRefusedEarlier>>
      refusal_order_;

  std::atomic<size_t> entry_count_ = 0;
  Counter admitted_count_;
  Counter shed_count_;
  Counter expired_count_;
  Counter cancelled_count_;
  DurationHistogram wait_durations_;
};

}  // namespace fstore
