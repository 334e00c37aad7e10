#include "cli/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace fstore {

size_t get_memory_limit() {
  auto limit = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const auto apply_limit_file = [&](const std::filesystem::path& path) {
    if (size_t value = 0; std::ifstream(path) >> value) limit = std::min(limit, value);
  };
  const std::filesystem::path root = "/sys/fs/cgroup";
  apply_limit_file(root / "memory/memory.limit_in_bytes");  // Version 1, as a container sees it.
  apply_limit_file(root / "memory.max");
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    for (std::filesystem::path group = line.substr(4); !group.empty(); group = group.parent_path()) {
      apply_limit_file(root / group / "memory.max");
    }
  }
  return limit;
}

}  // namespace fstore
