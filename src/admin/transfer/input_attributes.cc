#include "admin/transfer/input_attributes.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <tuple>

namespace fstore::transfer {
namespace {

// All fields are 0 after an error.
struct stat read_attributes(const std::string& path, int descriptor = -1) {
  if (path == "-") descriptor = STDIN_FILENO;
  struct stat attributes{};
  if ((descriptor >= 0 ? fstat(descriptor, &attributes) : stat(path.c_str(), &attributes)) != 0) return {};
  return attributes;
}

auto get_version(const struct stat& file) {
  return std::tuple(file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
}

// The deletion of an open file only changes its link count.
constexpr uint32_t kPathEvents = IN_MOVE_SELF | IN_ATTRIB;

}  // namespace

InputAttributes::InputAttributes(std::span<const std::string> paths) : paths_(paths), descriptors_(paths.size()) {
  for (const std::string& path : paths) attributes_.push_back(read_attributes(path));
}

void InputAttributes::track_descriptor(size_t index, int descriptor) {
  if (!S_ISREG(attributes_[index].st_mode)) return;
  // The files can outnumber RLIMIT_NOFILE, so half of it stays available for other uses.
  FileDescriptor duplicate(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (duplicate.get() < getdtablesize() / 2) descriptors_[index] = std::move(duplicate);
  if (!descriptors_[index].is_open()) watch_file(index, descriptor);
}

// After a failure, only the path is checked.
void InputAttributes::watch_file(size_t index, int descriptor) {
  if (!inotify_.is_open()) inotify_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  const int watch = inotify_add_watch(inotify_.get(), path.c_str(), IN_MODIFY | kPathEvents);
  if (watch >= 0 && get_version(read_attributes(path)) == get_version(attributes_[index])) watches_[index] = watch;
}

void InputAttributes::read_events() {
  // The events of a file have no name, so their size is fixed.
  std::array<char, sizeof(inotify_event)> buffer{};
  while (read(inotify_.get(), buffer.data(), buffer.size()) == std::ssize(buffer)) {
    inotify_event event{};
    std::memcpy(&event, buffer.data(), sizeof(event));
    event_masks_[event.wd] |= event.mask;
    if ((event.mask & IN_Q_OVERFLOW) != 0) watches_.clear();
  }
}

std::optional<std::string_view> InputAttributes::find_stream() const {
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (!S_ISREG(attributes_[index].st_mode)) return get_input_name(paths_[index]);
  }
  return std::nullopt;
}

Status InputAttributes::check_files_are_unmodified() {
  // A network file system reports no event of another machine, so the rename or the deletion has to be reported too.
  const auto is_only_path_changed = [this](size_t index) {
    read_events();
    const uint32_t mask = watches_.contains(index) ? event_masks_[watches_.at(index)] : 0;
    return (mask & kPathEvents) != 0 && (mask & IN_MODIFY) == 0;
  };
  for (size_t index = 0; index < paths_.size(); ++index) {
    const struct stat& before = attributes_[index];
    const struct stat after = read_attributes(paths_[index], descriptors_[index].get());
    if (!S_ISREG(before.st_mode) || get_version(before) == get_version(after)) continue;
    if (before.st_ino != after.st_ino && is_only_path_changed(index)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} was modified during the import; repeat the command when the file is complete",
                      get_input_name(paths_[index]));
  }
  return {};
}

}  // namespace fstore::transfer
