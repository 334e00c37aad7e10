#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/base/mutex.h"
#include "tools/page_store/object_file.h"

namespace fstore {

struct OpenObject {
  ObjectMetadata metadata;
  std::shared_ptr<const FileDescriptor> file;  // The body starts at offset 0, and outlives an overwrite or delete.
};

struct PutCondition {
  bool if_absent = false;
  std::optional<std::string> if_match_etag;
};

struct ObjectTotals {
  uint64_t object_count = 0;
  uint64_t stored_bytes = 0;
};

// Durable, linearizable storage of objects, one file each. Thread-safe.
//
// The in-memory index defines what exists, and changes only after the directory is synced. Between the rename or unlink
// and that moment, the writer keeps the previous version's file open, and readers share its descriptor.
class ObjectDirectory {
 public:
  // A durable file that is not visible yet. It is removed unless committed.
  struct StagedObject {
    explicit StagedObject(std::filesystem::path path) : file_path(std::move(path)) {}
    ~StagedObject();
    StagedObject(const StagedObject&) = delete;
    StagedObject& operator=(const StagedObject&) = delete;

    std::filesystem::path file_path;
    ObjectMetadata metadata;
  };

  // Creates and locks the directory, removes staged files and builds the index.
  static Result<std::unique_ptr<ObjectDirectory>> open_directory(const std::filesystem::path& data_directory);

  // These three wait for the disk.
  Result<std::unique_ptr<StagedObject>> stage_object(std::string path, std::string_view body);
  // Fails with kPreconditionFailed, or with kNotFound if `condition` needs an ETag and the object is missing.
  Status commit_object(StagedObject& object, const PutCondition& condition);
  Status delete_object(const std::string& path);

  Result<OpenObject> open_object(const std::string& path);
  // Returns up to `max_count` objects whose path starts with `prefix` and follows `start_after`, in byte order.
  std::vector<ObjectMetadata> list_objects(const std::string& prefix, const std::string& start_after, size_t max_count);
  ObjectTotals get_totals();

  // The simulated cache holds what was written or read since the start.
  bool is_cold(const std::string& path);
  void mark_cached(const std::string& path);

 private:
  struct Entry {
    ObjectMetadata metadata;
    uint64_t version = 0;
    bool is_cached = false;
    std::weak_ptr<const FileDescriptor> file;
  };

  explicit ObjectDirectory(const std::filesystem::path& data_directory);
  Status recover_index();
  Mutex& get_path_mutex(const std::string& path);
  // Syncs the directory, then replaces or removes the index entry.
  void publish_change(const std::string& path, const ObjectMetadata* metadata);

  std::filesystem::path objects_path_;
  std::filesystem::path staging_path_;
  FileDescriptor lock_file_;
  FileDescriptor objects_directory_;
  std::atomic<uint64_t> next_serial_ = 1;
  std::array<Mutex, 1024> path_mutexes_;  // Serialize the writers of one path.

  Mutex index_mutex_;
  std::map<std::string, Entry> index_ ABSL_GUARDED_BY(index_mutex_);
  uint64_t stored_bytes_ ABSL_GUARDED_BY(index_mutex_) = 0;
};

}  // namespace fstore
