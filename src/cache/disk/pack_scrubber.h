#pragma once

#include <set>

#include "cache/disk/disk_source.h"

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

 private:
  Task<Status> verify_pack(PackId pack, PackState state);
  void add_further_suspects();

  PackIndex& index_;
  DiskSource& source_;
  DiskHealth& health_;
  ObjectStore& store_;
  std::set<PackId> suspects_;
  std::vector<PackId> unvisited_packs_;  // Of the shard before `next_shard_index_`.
  size_t next_shard_index_ = 0;
  Signal suspect_added_;
};

}  // namespace fstore
