#include "tools/page_store/object_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>

namespace fstore {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStagedExtension = ".staged";

// Like mkdir -p, and each new entry is synced.
Status create_durable_directory(const fs::path& path) {
  if (fs::is_directory(path)) return {};
  FSTORE_RETURN_IF_ERROR(create_durable_directory(path.parent_path()));
  fs::create_directory(path);
  const auto parent = open_file(path.parent_path(), O_RDONLY | O_DIRECTORY);
  FSTORE_RETURN_IF_ERROR(parent);
  if (fsync(parent->get()) != 0) return make_file_error("sync", path.parent_path());
  return {};
}

}  // namespace

ObjectDirectory::StagedObject::~StagedObject() {
  if (!file_path.empty()) unlink(file_path.c_str());
}

ObjectDirectory::ObjectDirectory(const fs::path& data_directory)
    : objects_path_(data_directory / "objects"), staging_path_(data_directory / "staging") {}

Result<std::unique_ptr<ObjectDirectory>> ObjectDirectory::open_directory(const fs::path& data_directory) try {
  std::unique_ptr<ObjectDirectory> directory(new ObjectDirectory(fs::absolute(data_directory)));
  FSTORE_RETURN_IF_ERROR(create_durable_directory(directory->objects_path_));
  FSTORE_RETURN_IF_ERROR(create_durable_directory(directory->staging_path_));

  auto lock_file = open_file(data_directory / "lock", O_RDWR | O_CREAT);
  FSTORE_RETURN_IF_ERROR(lock_file);
  if (flock(lock_file->get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_file_error("lock", data_directory);
    return make_error(ErrorCode::kUnavailable, "data directory {} is locked by another page store",
                      data_directory.string());
  }
  directory->lock_file_ = std::move(*lock_file);
  FSTORE_RETURN_IF_ERROR(directory->recover_index());
  return directory;
} catch (const fs::filesystem_error& error) {
  return make_error(ErrorCode::kInvalidArgument, "cannot use data directory '{}': {}", data_directory.string(),
                    error.what());
}

Status ObjectDirectory::recover_index() {
  for (const auto& file : fs::directory_iterator(staging_path_)) {
    if (file.path().extension() == kStagedExtension) fs::remove(file);
  }
  auto objects_directory = open_file(objects_path_, O_RDONLY | O_DIRECTORY);
  FSTORE_RETURN_IF_ERROR(objects_directory);
  objects_directory_ = std::move(*objects_directory);
  // The previous process may have been killed between a rename and its sync.
  if (fsync(objects_directory_.get()) != 0) return make_file_error("sync", objects_path_);
  const MutexLock lock(index_mutex_);
  for (const auto& file : fs::directory_iterator(objects_path_)) {
    const auto metadata = read_object_metadata(file);
    FSTORE_RETURN_IF_ERROR(metadata);
    stored_bytes_ += metadata->size;
    index_.emplace(metadata->path, Entry{.metadata = *metadata});
  }
  return {};
}

Result<std::unique_ptr<ObjectDirectory::StagedObject>> ObjectDirectory::stage_object(std::string path,
                                                                                     std::string_view body) {
  auto object = std::make_unique<StagedObject>(staging_path_ / fmt::format("{}{}", next_serial_++, kStagedExtension));
  auto metadata = write_object_file(object->file_path, std::move(path), body);
  FSTORE_RETURN_IF_ERROR(metadata);
  object->metadata = std::move(*metadata);
  return object;
}

Status ObjectDirectory::commit_object(StagedObject& object, const PutCondition& condition) {
  const std::string& path = object.metadata.path;
  const MutexLock lock(get_path_mutex(path));
  const auto previous = open_object(path);
  if (!previous && (condition.if_match_etag || previous.error().code != ErrorCode::kNotFound)) {
    return tl::unexpected(previous.error());
  }
  if (previous && condition.if_absent) return make_error(ErrorCode::kPreconditionFailed, "the object exists");
  if (condition.if_match_etag && condition.if_match_etag != previous->metadata.etag) {
    return make_error(ErrorCode::kPreconditionFailed, "the object has another ETag");
  }
  if (std::rename(object.file_path.c_str(), (objects_path_ / get_object_file_name(path)).c_str()) != 0) {
    return make_file_error("rename", object.file_path);
  }
  object.file_path.clear();
  publish_change(path, &object.metadata);
  return {};
}

Status ObjectDirectory::delete_object(const std::string& path) {
  const MutexLock lock(get_path_mutex(path));
  const auto previous = open_object(path);
  if (has_error_code(previous, ErrorCode::kNotFound)) return {};
  FSTORE_RETURN_IF_ERROR(previous);
  const fs::path file_path = objects_path_ / get_object_file_name(path);
  if (unlink(file_path.c_str()) != 0) return make_file_error("remove", file_path);
  publish_change(path, nullptr);
  return {};
}

void ObjectDirectory::publish_change(const std::string& path, const ObjectMetadata* metadata) {
  if (fsync(objects_directory_.get()) != 0) {
    // The change can be neither confirmed nor undone. A restart rebuilds the index from what the disk holds.
    spdlog::critical("{}", make_file_error("sync", objects_path_).value().message);
    std::abort();
  }
  const MutexLock lock(index_mutex_);
  if (const auto previous = index_.extract(path)) stored_bytes_ -= previous.mapped().metadata.size;
  if (metadata == nullptr) return;
  stored_bytes_ += metadata->size;
  index_.emplace(path, Entry{.metadata = *metadata, .version = next_serial_++, .is_cached = true});
}

Result<OpenObject> ObjectDirectory::open_object(const std::string& path) {
  // The file is opened without the lock. It is the indexed version if, afterwards, that version is still current and
  // no writer has it open.
  std::optional<uint64_t> opened_version;
  Result<FileDescriptor> opened_file;
  while (true) {
    {
      const MutexLock lock(index_mutex_);
      const auto found = index_.find(path);
      if (found == index_.end()) return make_error(ErrorCode::kNotFound, "the object does not exist");
      Entry& entry = found->second;
      if (auto file = entry.file.lock()) return OpenObject{entry.metadata, std::move(file)};
      if (entry.version == opened_version) {
        FSTORE_RETURN_IF_ERROR(opened_file);
        auto file = std::make_shared<const FileDescriptor>(std::move(*opened_file));
        entry.file = file;
        return OpenObject{entry.metadata, std::move(file)};
      }
      opened_version = entry.version;
    }
    opened_file = open_file(objects_path_ / get_object_file_name(path), O_RDONLY);
  }
}

std::vector<ObjectMetadata> ObjectDirectory::list_objects(const std::string& prefix, const std::string& start_after,
                                                          size_t max_count) {
  std::vector<ObjectMetadata> objects;
  const MutexLock lock(index_mutex_);
  auto entry = start_after < prefix ? index_.lower_bound(prefix) : index_.upper_bound(start_after);
  for (; entry != index_.end() && entry->first.starts_with(prefix) && objects.size() < max_count; ++entry) {
    objects.push_back(entry->second.metadata);
  }
  return objects;
}

ObjectTotals ObjectDirectory::get_totals() {
  const MutexLock lock(index_mutex_);
  return {.object_count = index_.size(), .stored_bytes = stored_bytes_};
}

bool ObjectDirectory::is_cold(const std::string& path) {
  const MutexLock lock(index_mutex_);
  const auto entry = index_.find(path);
  return entry != index_.end() && !entry->second.is_cached;
}

void ObjectDirectory::mark_cached(const std::string& path) {
  const MutexLock lock(index_mutex_);
  if (const auto entry = index_.find(path); entry != index_.end()) entry->second.is_cached = true;
}

Mutex& ObjectDirectory::get_path_mutex(const std::string& path) {
  return path_mutexes_[std::hash<std::string>()(path) % path_mutexes_.size()];
}

}  // namespace fstore
