#include "admin/transfer/input_attributes.h"

#include <fcntl.h>
#include <unistd.h>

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

}  // namespace

InputAttributes::InputAttributes(std::span<const std::string> paths) : paths_(paths), descriptors_(paths.size()) {
  for (const std::string& path : paths) attributes_.push_back(read_attributes(path));
}

void InputAttributes::track_descriptor(size_t index, int descriptor) {
  if (!S_ISREG(attributes_[index].st_mode)) return;
  // The files can outnumber RLIMIT_NOFILE, so half of it stays available for other uses.
  FileDescriptor duplicate(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (duplicate.get() < getdtablesize() / 2) descriptors_[index] = std::move(duplicate);
}

std::optional<std::string_view> InputAttributes::find_stream() const {
  for (size_t index = 0; index < paths_.size(); ++index) {
    if (!S_ISREG(attributes_[index].st_mode)) return get_input_name(paths_[index]);
  }
  return std::nullopt;
}

Status InputAttributes::check_files_are_unmodified() const {
  const auto get_version = [](const struct stat& file) {
    return std::tuple(file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
  };
  for (size_t index = 0; index < paths_.size(); ++index) {
    const struct stat& before = attributes_[index];
    const struct stat after = read_attributes(paths_[index], descriptors_[index].get());
    if (!S_ISREG(before.st_mode) || get_version(before) == get_version(after)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} was modified during the import; repeat the command when the file is complete",
                      get_input_name(paths_[index]));
  }
  return {};
}

}  // namespace fstore::transfer
