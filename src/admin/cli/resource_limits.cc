#include "admin/cli/resource_limits.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <string>
#include <vector>

namespace fstore {
namespace {

constexpr const char* kCgroupRoot = "/sys/fs/cgroup";

// The directories of this process's version 2 cgroup and its ancestors.
std::vector<std::filesystem::path> list_cgroup_directories() {
  std::vector<std::filesystem::path> directories = {kCgroupRoot};
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    for (std::filesystem::path group = line.substr(4); !group.empty(); group = group.parent_path()) {
      directories.push_back(kCgroupRoot / group);
    }
  }
  return directories;
}

// The root of a version 1 controller, which is a container's own group.
std::filesystem::path get_controller_directory(const char* controller) {
  return std::filesystem::path(kCgroupRoot) / controller;
}

}  // namespace

size_t get_memory_limit() {
  auto limit = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const auto apply_limit_file = [&](const std::filesystem::path& path) {
    if (size_t value = 0; std::ifstream(path) >> value) limit = std::min(limit, value);
  };
  apply_limit_file(get_controller_directory("memory") / "memory.limit_in_bytes");
  for (const std::filesystem::path& directory : list_cgroup_directories()) apply_limit_file(directory / "memory.max");
  return limit;
}

double get_cpu_quota() {
  double cpu_count = std::numeric_limits<double>::infinity();
  // Without a limit, the quota is -1 in version 1 and "max" in version 2.
  const auto apply_quota = [&](std::istream& quota_file, std::istream& period_file) {
    double quota_us = 0;
    double period_us = 0;
    if (quota_file >> quota_us && period_file >> period_us && quota_us > 0 && period_us > 0) {
      cpu_count = std::min(cpu_count, quota_us / period_us);
    }
  };
  std::ifstream quota_file(get_controller_directory("cpu") / "cpu.cfs_quota_us");
  std::ifstream period_file(get_controller_directory("cpu") / "cpu.cfs_period_us");
  apply_quota(quota_file, period_file);
  for (const std::filesystem::path& directory : list_cgroup_directories()) {
    std::ifstream file(directory / "cpu.max");
    apply_quota(file, file);
  }
  return cpu_count;
}

}  // namespace fstore
