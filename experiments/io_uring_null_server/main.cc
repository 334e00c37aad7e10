// `fstore bench null-server` with io_uring instead of epoll and Linux AIO: multishot receives into provided buffers,
// reads of a registered file into a registered buffer, and one system call for all of a loop iteration. Needs
// Linux 6.1. journal/io-uring.md has the results.
#include <fcntl.h>
#include <liburing.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <array>
#include <list>
#include <random>
#include <thread>

#include "admin/cli/options.h"
#include "runtime/base/address.h"
#include "runtime/base/bytes.h"
#include "tools/load_generator/null_server.h"
#include "tools/load_generator/random.h"

namespace fstore {
namespace {

constexpr unsigned kQueueSize = 1024;
constexpr uint16_t kBufferCount = 512;
constexpr uint32_t kBufferSize = 4 * kKiB;
constexpr uint16_t kBufferGroup = 0;
constexpr size_t kMaxRequestSize = 64 * kMiB;
// Blocks are discarded, so reads take turns in it without waiting for earlier ones.
constexpr size_t kBlockBufferSize = kMiB;

// Stored in the low bits of a completion's user data, whose other bits are the address of a Connection.
enum class Operation : uint8_t { kAttach, kReceive, kSend, kRead };
constexpr uint64_t kOperationMask = 3;

struct Connection {
  FileDescriptor socket;
  client::ReplyParser parser;  // A request is a RESP array.
  std::string input;
  std::string output;
  std::string sent_output;  // The kernel reads it until the send completes. Empty if none is in flight.
  bool is_receiving = true;
  size_t pending_read_count = 0;  // `output` waits for them.
  std::list<Connection>::iterator iterator;
};

// One thread's ring and connections. It lasts until the process ends.
class RingLoop {
 public:
  explicit RingLoop(const bench::NullServerOptions& options) : options_(options) {
    check_result(io_uring_queue_init(
        kQueueSize, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_SUBMIT_ALL));
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uint64_t>(buffer_entries_.data()),
                                  .ring_entries = kBufferCount,
                                  .bgid = kBufferGroup};
    check_result(io_uring_register_buf_ring(&ring_, &registration, 0));
    for (uint16_t index = 0; index < kBufferCount; ++index) provide_buffer(index);
    if (!options.file_path.empty()) register_file();
  }

  // Takes connections from `socket_queue`, a blocking pipe that carries their descriptors.
  [[noreturn]] void serve_connections(int socket_queue) {
    socket_queue_ = socket_queue;
    start_attach();
    while (true) {
      if (const int result = io_uring_submit_and_wait(&ring_, 1); result != -EINTR) check_result(result);
      std::array<io_uring_cqe*, kQueueSize> completions;
      const unsigned count = io_uring_peek_batch_cqe(&ring_, completions.data(), kQueueSize);
      for (const io_uring_cqe* completion : std::span(completions).first(count)) handle_completion(*completion);
      io_uring_cq_advance(&ring_, count);
    }
  }

 private:
  static void check_result(int result) {
    if (result >= 0) return;
    spdlog::error("io_uring failed: {}", describe_errno(-result));
    std::_Exit(EXIT_FAILURE);
  }

  void register_file() {
    const FileDescriptor file(open(options_.file_path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
    const int descriptor = file.get();
    check_result(file.is_open() ? io_uring_register_files(&ring_, &descriptor, 1) : -errno);
    const iovec buffer{blocks_.data(), blocks_.size()};
    check_result(io_uring_register_buffers(&ring_, &buffer, 1));
    block_count_ = static_cast<uint64_t>(lseek(descriptor, 0, SEEK_END)) / options_.read_size;
  }

  void start_reads(Connection& connection, uint32_t lookup_count) {
    const size_t size = options_.read_size;
    for (uint32_t index = 0; block_count_ > 0 && index < lookup_count; ++index) {
      if (!random_.draw_with_percent(options_.miss_percent)) continue;
      io_uring_sqe* submission = add_submission(Operation::kRead, &connection);
      io_uring_prep_read_fixed(submission, 0, &blocks_.at(read_count_++ % (kBlockBufferSize / size) * size),
                               static_cast<unsigned>(size), random_.draw_below(block_count_) * size, 0);
      submission->flags |= IOSQE_FIXED_FILE;
      ++connection.pending_read_count;
    }
  }

  char* get_buffer(uint16_t index) { return &buffers_[size_t{index} * kBufferSize]; }

  // This version of liburing declares io_uring_buf_ring::bufs at another offset in C++ than in C, so the entries are
  // written directly. The ring's tail overlays the first entry's reserved field.
  void provide_buffer(uint16_t index) {
    io_uring_buf& entry = buffer_entries_.at(buffer_tail_++ % kBufferCount);
    entry.addr = reinterpret_cast<uint64_t>(get_buffer(index));
    entry.len = kBufferSize;
    entry.bid = index;
    std::atomic_ref(buffer_entries_[0].resv).store(buffer_tail_, std::memory_order_release);
  }

  io_uring_sqe* add_submission(Operation operation, Connection* connection) {
    if (io_uring_sq_space_left(&ring_) == 0) check_result(io_uring_submit(&ring_));
    io_uring_sqe* submission = io_uring_get_sqe(&ring_);
    submission->user_data = reinterpret_cast<uint64_t>(connection) | static_cast<uint64_t>(operation);
    return submission;
  }

  void start_attach() {
    io_uring_prep_read(add_submission(Operation::kAttach, nullptr), socket_queue_, &new_socket_, sizeof(new_socket_),
                       0);
  }

  void start_receive(Connection& connection) {
    io_uring_sqe* submission = add_submission(Operation::kReceive, &connection);
    io_uring_prep_recv_multishot(submission, connection.socket.get(), nullptr, 0, 0);
    submission->flags |= IOSQE_BUFFER_SELECT;
    submission->buf_group = kBufferGroup;
  }

  void start_send(Connection& connection) {
    if (connection.output.empty() || !connection.sent_output.empty() || connection.pending_read_count > 0) return;
    connection.sent_output.swap(connection.output);
    io_uring_prep_send(add_submission(Operation::kSend, &connection), connection.socket.get(),
                       connection.sent_output.data(), connection.sent_output.size(), MSG_NOSIGNAL | MSG_WAITALL);
  }

  // Returns false if the connection must close.
  bool answer_requests(Connection& connection, std::string_view bytes) {
    std::string_view input = connection.input.append(bytes);
    while (!input.empty()) {
      const Result<size_t> size = connection.parser.parse_reply(input);
      if (!size) return false;
      if (*size == 0) break;
      const bench::NullReply* reply = replies_.find_reply(connection.parser.get_reply(), connection.output);
      if (reply == nullptr) return false;
      connection.output.append(reply->text);
      start_reads(connection, reply->lookup_count);
      input.remove_prefix(*size);
    }
    connection.input.erase(0, connection.input.size() - input.size());
    return connection.input.size() <= kMaxRequestSize;
  }

  void handle_receive(Connection& connection, const io_uring_cqe& completion) {
    bool is_valid = true;
    if ((completion.flags & IORING_CQE_F_BUFFER) != 0) {
      const auto index = static_cast<uint16_t>(completion.flags >> IORING_CQE_BUFFER_SHIFT);
      is_valid = answer_requests(connection, {get_buffer(index), static_cast<size_t>(std::max(completion.res, 0))});
      provide_buffer(index);
    }
    if (!is_valid) {
      shutdown(connection.socket.get(), SHUT_RDWR);  // This ends the receive.
      connection.input.clear();
      connection.parser = {};
    }
    if ((completion.flags & IORING_CQE_F_MORE) != 0) return;
    connection.is_receiving = completion.res > 0 || completion.res == -ENOBUFS;
    if (connection.is_receiving) start_receive(connection);
  }

  void handle_completion(const io_uring_cqe& completion) {
    const auto operation = static_cast<Operation>(completion.user_data & kOperationMask);
    if (operation == Operation::kAttach) {
      check_result(completion.res);
      connections_.push_front({FileDescriptor(new_socket_)});
      connections_.front().iterator = connections_.begin();
      start_receive(connections_.front());
      start_attach();
      return;
    }
    // NOLINTNEXTLINE(performance-no-int-to-ptr): io_uring carries the pointer as an integer.
    Connection& connection = *reinterpret_cast<Connection*>(completion.user_data & ~kOperationMask);
    if (operation == Operation::kReceive) {
      handle_receive(connection, completion);
    } else if (operation == Operation::kRead) {
      check_result(completion.res);
      --connection.pending_read_count;
    } else {
      if (std::cmp_not_equal(completion.res, connection.sent_output.size())) {
        shutdown(connection.socket.get(), SHUT_RDWR);
      }
      connection.sent_output.clear();
    }
    start_send(connection);
    if (!connection.is_receiving && connection.sent_output.empty() && connection.pending_read_count == 0) {
      connections_.erase(connection.iterator);
    }
  }

  alignas(4096) std::array<io_uring_buf, kBufferCount> buffer_entries_{};
  alignas(4096) std::array<char, kBlockBufferSize> blocks_{};
  const bench::NullServerOptions& options_;
  bench::Random random_{std::random_device()(), 0};
  uint64_t block_count_ = 0;  // 0 without a file.
  uint64_t read_count_ = 0;
  uint16_t buffer_tail_ = 0;
  std::vector<char> buffers_ = std::vector<char>(size_t{kBufferCount} * kBufferSize);
  io_uring ring_{};
  bench::NullReplies replies_;
  std::list<Connection> connections_;
  int socket_queue_ = -1;
  int new_socket_ = -1;
};

// Assigns connections to the loops in turn, like the epoll server.
[[noreturn]] void run_server(const FileDescriptor& listener, const bench::NullServerOptions& options) {
  const uint32_t thread_count = options.thread_count;
  FSTORE_CHECK(thread_count > 0);
  std::vector<std::array<int, 2>> pipes(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    FSTORE_CHECK(pipe2(pipes[index].data(), O_CLOEXEC) == 0);
    std::thread([&, index] {
      pin_current_thread(options.cpus, index);
      std::make_unique<RingLoop>(options)->serve_connections(pipes[index][0]);
    }).detach();
  }
  FSTORE_CHECK(fcntl(listener.get(), F_SETFL, 0) == 0);  // Makes accept4() block.
  for (size_t connection_count = 0;;) {
    const int socket = accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC);
    if (socket >= 0) FSTORE_CHECK(write(pipes[connection_count++ % thread_count][1], &socket, sizeof(socket)) > 0);
  }
}

}  // namespace
}  // namespace fstore

int main(int argument_count, char** arguments) try {
  CLI::App app("Answer reads with fixed replies, through io_uring");
  std::string address;
  fstore::bench::NullServerOptions options;
  app.add_option("--listen", address, "HOST:PORT to listen on")->required();
  app.add_option("--threads", options.thread_count, "Event loops")->check(CLI::Range(1, 1024));
  fstore::add_cpu_list_option(app, "--reader-cpus", options.cpus, "Pin each event loop to one of these");
  app.add_option("--file", options.file_path, "Read random blocks of this file, with O_DIRECT, before replying");
  app.add_option("--miss-percent", options.miss_percent, "Lookups that read a block")->check(CLI::Range(0, 100));
  app.add_option("--read-size", options.read_size, "Bytes of a block")
      ->check(CLI::Range(size_t{1}, fstore::kBlockBufferSize));
  CLI11_PARSE(app, argument_count, arguments);
  const fstore::Result<fstore::FileDescriptor> listener = fstore::listen_on_address(address);
  if (listener) fstore::run_server(*listener, options);
  spdlog::error("{}", listener.error().message);
  return EXIT_FAILURE;
} catch (const std::exception& error) {
  spdlog::error("{}", error.what());
  return EXIT_FAILURE;
}
