#include "runtime/base/event_loop.h"

#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <span>

#include "runtime/base/result.h"

namespace fstore {

namespace {

// Descriptors are polled again after this much time in timers, among which are the slices of long requests.
// After a longer dispatch they get as long as it took, or all those requests would share the time of one connection.
constexpr Duration kMinTimerBudget = 100us;
// The same for posted callbacks, among which are the sessions whose pages have arrived.
constexpr Duration kMinPostedBudget = 200us;

using EventBuffer = std::array<epoll_event, 256>;

// The data of an event has the descriptor in its lower half, and the watched events in its upper half.
epoll_event make_event(int descriptor, uint32_t events) {
  return {.events = events, .data = {.u64 = uint64_t{events} << 32 | static_cast<uint32_t>(descriptor)}};
}
int get_descriptor(const epoll_event& event) { return static_cast<int>(event.data.u64 & UINT32_MAX); }
bool is_edge_triggered(const epoll_event& event) { return (event.data.u64 >> 32 & EPOLLET) != 0; }

std::span<const epoll_event> get_filled_events(std::span<const epoll_event> events, int wait_result) {
  return events.first(static_cast<size_t>(std::max(wait_result, 0)));
}

}  // namespace

EventLoop::EventLoop() : epoll_(epoll_create1(EPOLL_CLOEXEC)), wakeup_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Edge-triggered: each write to the eventfd produces an event, so it never has to be read.
  epoll_event event = make_event(wakeup_.get(), EPOLLIN | EPOLLET);
  FSTORE_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wakeup_.get(), &event) == 0);
}

EventLoop::~EventLoop() {
  stop();
  // Callbacks may own coroutines, whose destructors cancel timers and post.
  while (!posted_.empty() || !taken_.empty() || !timers_.empty()) {
    const auto taken = std::exchange(taken_, {});
    const auto posted = std::exchange(posted_, {});
    const auto timers = std::exchange(timers_, {});
  }
}

void EventLoop::post(Callback callback) {
  bool is_first = false;
  {
    const MutexLock lock(mutex_);
    posted_.push_back(std::move(callback));
    is_first = !has_posted_.exchange(true);
  }
  if (is_first && running_thread_ != std::this_thread::get_id()) wake_up();
}

TimerId EventLoop::start_timer(TimePoint time, Callback callback) {
  const TimerId timer{std::max(time, get_time()), next_timer_serial_++};
  timers_.emplace(timer, std::move(callback));
  return timer;
}

void EventLoop::cancel_timer(TimerId timer) { const auto node = timers_.extract(timer); }

void EventLoop::enable_precise_timers() {
  // epoll_pwait2 needs Linux 5.11; where it exists, it rejects the invalid descriptor.
  epoll_event event{};
  has_precise_timers_ = epoll_pwait2(-1, &event, 1, nullptr, nullptr) < 0 && errno == EBADF;
}

void EventLoop::watch(int descriptor, uint32_t events, Watcher& watcher) {
  const auto index = static_cast<size_t>(descriptor);
  if (index >= watchers_.size()) watchers_.resize(index + 1);
  const bool is_registered = watchers_[index] == &watcher;
  if (!is_registered) unwatch(descriptor);
  epoll_event event = make_event(descriptor, events);
  FSTORE_CHECK(epoll_ctl(epoll_.get(), is_registered ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, descriptor, &event) == 0);
  watchers_[index] = &watcher;
}

void EventLoop::unwatch(int descriptor) {
  const auto index = static_cast<size_t>(descriptor);
  if (index < watchers_.size() && std::exchange(watchers_[index], nullptr) != nullptr) remove_descriptor(descriptor);
}

void EventLoop::remove_descriptor(int descriptor) { epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr); }

void EventLoop::forget_watcher(int descriptor, const Watcher& watcher) {
  Watcher*& registered = watchers_[static_cast<size_t>(descriptor)];
  if (registered == &watcher) registered = nullptr;
}

Duration EventLoop::measure_delay(TimePoint now, Duration min_wait_time) {
  return activity_.measure_delay(now, min_wait_time, [&] {
    pollfd request{.fd = epoll_.get(), .events = POLLIN};
    return ::poll(&request, 1, 0) == 1;
  });
}

std::span<int> EventLoop::find_ready_descriptors(std::span<int> buffer) {
  EventBuffer events;  // NOLINT(cppcoreguidelines-pro-type-member-init): filled below.
  const int event_count =
      epoll_wait(epoll_.get(), events.data(), static_cast<int>(std::min(buffer.size(), events.size())), 0);
  size_t descriptor_count = 0;
  for (const epoll_event& event : get_filled_events(events, event_count)) {
    if (!is_edge_triggered(event)) {
      buffer[descriptor_count++] = get_descriptor(event);
      continue;
    }
    // The kernel reports such an event only once.
    if (get_descriptor(event) != wakeup_.get()) post([this, event] { call_watchers({&event, 1}); });
    wake_up();
  }
  return buffer.first(descriptor_count);
}

void EventLoop::run() {
  const Scope scope(*this);
  running_thread_ = std::this_thread::get_id();
  if (is_time_sliced_) time_slicer_.emplace();
  while (!is_stopped_) run_iteration();
  time_slicer_.reset();
  running_thread_ = std::thread::id();
}

void EventLoop::run_as_substitute(const std::atomic<bool>& is_finished) {
  FSTORE_CHECK(!is_time_sliced_);  // A TimeSlicer belongs to one thread.
  const Scope scope(*this);
  const std::thread::id own_thread = running_thread_.exchange(std::this_thread::get_id());
  while (!is_stopped_ && !is_finished) run_iteration();
  running_thread_ = own_thread;
  wake_up();  // This thread may have consumed the wakeup of stop().
}

void EventLoop::run_iteration() {
  const Duration dispatch_duration = poll_descriptors();
  call_pollers();
  run_due_timers(std::max(kMinTimerBudget, dispatch_duration));
  run_posted_callbacks(std::max(kMinPostedBudget, dispatch_duration));
}

void EventLoop::start_thread(std::string thread_name) {
  thread_ = std::thread([this, name = std::move(thread_name)] {
    pthread_setname_np(pthread_self(), name.c_str());
    run();
  });
}

void EventLoop::stop() {
  is_stopped_ = true;
  wake_up();
  if (running_thread_ != std::this_thread::get_id() && thread_.joinable()) thread_.join();
}

Duration EventLoop::poll_descriptors() {
  call_pollers();
  const TimePoint poll_time = get_time();
  std::optional<Duration> timeout;
  if (has_posted_ || !taken_.empty()) {
    timeout = 0s;
  } else if (!timers_.empty()) {
    timeout = std::clamp<Duration>(timers_.begin()->first.time - poll_time, 0s, 1h);
  }
  const bool is_idle = timeout != 0s;
  EventBuffer events;  // NOLINT(cppcoreguidelines-pro-type-member-init): filled by the kernel.
  int event_count = 0;
  if (is_idle) activity_.start_wait(poll_time);
  if (is_idle && time_slicer_) time_slicer_->stop();
  if (is_idle && busy_poller_) {
    busy_poller_->wait_for_events([&](bool may_block) {
      if (!may_block && (call_pollers() || has_posted_)) return 1;
      if (!may_block && has_precise_timers_ && timeout && get_time() >= poll_time + *timeout) return 1;
      return event_count = wait_for_events(events, may_block ? timeout : 0s);
    });
  } else {
    event_count = wait_for_events(events, timeout);
  }
  if (time_slicer_) time_slicer_->start();
  const TimePoint start_time = get_time();
  activity_.end_wait(start_time, is_idle ? start_time - poll_time : 0s);
  call_watchers(get_filled_events(events, event_count));
  const TimePoint end_time = get_time();
  if (poll_observer_) poll_observer_(end_time);
  return end_time - start_time;
}

int EventLoop::wait_for_events(std::span<epoll_event> events, std::optional<Duration> timeout) {
  const auto max_count = static_cast<int>(events.size());
  if (has_precise_timers_ && timeout && *timeout > 0s) {
    const timespec precise_timeout{.tv_sec = *timeout / 1s, .tv_nsec = (*timeout % 1s).count()};
    return epoll_pwait2(epoll_.get(), events.data(), max_count, &precise_timeout, nullptr);
  }
  const int64_t timeout_ms = timeout ? std::chrono::ceil<std::chrono::milliseconds>(*timeout).count() : -1;
  return epoll_wait(epoll_.get(), events.data(), max_count, static_cast<int>(timeout_ms));
}

bool EventLoop::call_pollers() {
  bool has_worked = false;
  for (Poller* poller : pollers_) has_worked |= poller->poll();
  return has_worked;
}

void EventLoop::call_watchers(std::span<const epoll_event> events) {
  const auto find_watcher = [&](size_t event_index) -> Watcher* {
    const size_t index =
        event_index < events.size() ? static_cast<size_t>(get_descriptor(events[event_index])) : SIZE_MAX;
    return index < watchers_.size() ? watchers_[index] : nullptr;
  };
  for (size_t index = 0; index < events.size(); ++index) {
    __builtin_prefetch(find_watcher(index + 1));
    if (Watcher* watcher = find_watcher(index)) watcher->handle_events(events[index].events);
  }
  for (Callback& callback : after_watchers_) callback();
  after_watchers_.clear();
}

void EventLoop::run_due_timers(Duration budget) {
  if (timers_.empty()) return;
  // A timer started by one of these callbacks sorts after `end`, so descriptors are polled before it runs.
  const TimerId end{get_time(), next_timer_serial_};
  while (!timers_.empty() && timers_.begin()->first < end) {
    timers_.extract(timers_.begin()).mapped()();
    if (get_time() - end.time > budget) return;
  }
}

void EventLoop::run_posted_callbacks(Duration budget) {
  if (taken_.empty()) {
    if (!has_posted_) return;
    const MutexLock lock(mutex_);
    taken_.swap(posted_);
    has_posted_ = false;
  }
  const TimePoint deadline = get_time() + budget;
  while (next_taken_index_ < taken_.size()) {
    std::exchange(taken_[next_taken_index_++], nullptr)();
    if (next_taken_index_ < taken_.size() && get_time() > deadline) return;
  }
  taken_.clear();
  next_taken_index_ = 0;
}

void EventLoop::wake_up() { eventfd_write(wakeup_.get(), 1); }

}  // namespace fstore
