// Containers that allocate nothing in a steady state.
#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <boost/intrusive/list.hpp>
#include <string>

namespace fstore::router {

// An element leaves its list when it is destroyed.
using ListHook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T, ListHook T::* Hook>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::member_hook<T, ListHook, Hook>,
                                             boost::intrusive::constant_time_size<false>>;

template <typename T>
void append_element(boost::circular_buffer<T>& queue, T element) {
  if (queue.full()) queue.set_capacity(std::max<size_t>(2, 2 * queue.capacity()));
  queue.push_back(std::move(element));
}

// Also frees a large allocation once `queue` is empty.
template <typename T>
void remove_first_element(boost::circular_buffer<T>& queue) {
  constexpr size_t kMaxRetainedCount = 64;
  queue.pop_front();
  if (queue.empty() && queue.capacity() > kMaxRetainedCount) queue.set_capacity(0);
}

// Also frees a large allocation.
inline void clear_buffer(std::string& buffer, size_t max_retained_bytes = 4096) {
  buffer.clear();
  if (buffer.capacity() > max_retained_bytes) buffer.shrink_to_fit();
}

}  // namespace fstore::router
