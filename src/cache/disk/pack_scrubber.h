#pragma once

#include <set>

#include "cache/disk/disk_source.h"
#include "cache/disk/pack_file.h"

namespace fstore {

// Verifies the stored packs that a peer has received damaged. Each damaged one casts suspicion on others, so a file
// that is damaged throughout soon stops counting as a copy, and an isolated fault costs few reads. Used on one
// executor.
class PackScrubber {
 public:
  PackScrubber(PackIndex& index, DiskSource& source, DiskHealth& health, ObjectStore& store)
      : index_(index), source_(source), health_(health), store_(store) {}

  Task<> run();
  void add_suspect(PackId pack);

  // Called once the files are open. After a rollback of the store, or on a duplicate, the packs that an earlier process
  // has stored can be those of another history with the same ids.
  void record_inherited_packs();
  // Compares those packs with the store, each once, and removes the others from `file`.
  Task<Status> remove_foreign_packs(PackFile& file) { return remove_foreign_packs(inherited_packs_, file); }
  [[nodiscard]] bool has_inherited_packs() const { return !inherited_packs_.empty(); }
  // For a start, once the catalog is known. Histories share their oldest packs, so it compares only the newest live
  // pack of a checkpoint and that of an import, unless one of them is foreign.
  Task<Status> remove_packs_of_other_history(PackFile& file);

 private:
  // Removes the compared packs from `packs`.
  Task<Status> remove_foreign_packs(std::vector<PackId>& packs, PackFile& file);
  Task<Status> verify_pack(PackId pack, PackState state);
  Task<Status> remove_if_foreign(PackId pack, PackFile& file);
  Task<Result<std::string>> read_copy(PackId pack, uint64_t offset, uint64_t end);
  void add_further_suspects();

  PackIndex& index_;
  DiskSource& source_;
  DiskHealth& health_;
  ObjectStore& store_;
  std::set<PackId> suspects_;
  std::vector<PackId> inherited_packs_;  // That have not been compared yet.
  std::vector<PackId> unvisited_packs_;  // Of the shard before `next_shard_index_`.
  size_t next_shard_index_ = 0;
  Signal suspect_added_;
};

}  // namespace fstore
