#include "tools/page_store/blocking_pool.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace fstore {

struct BlockingPool::Threads : boost::asio::thread_pool {
  using thread_pool::thread_pool;
};

BlockingPool::BlockingPool(size_t thread_count) : threads_(std::make_unique<Threads>(thread_count)) {}

BlockingPool::~BlockingPool() = default;

void BlockingPool::post(Callback callback) { boost::asio::post(*threads_, std::move(callback)); }

}  // namespace fstore
