// The names of objects under a database's prefix. No name is ever reused for other content.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "storage/format/types.h"

namespace fstore {

inline constexpr std::string_view kRootKey = "root";
// Each node has an object below it, which is replaced in place like the root, and is only a hint for prewarming.
inline constexpr std::string_view kHotSetKeyPrefix = "hot-sets/";
// The one hot set of version 0.1.0, which is only deleted.
inline constexpr std::string_view kHotSetKey = "hot-set";
// Also replaced in place, and only a hint: the members of the shared cache.
inline constexpr std::string_view kMembersKey = "members";
// Also replaced in place: see storage/metadata/stored_nodes.h.
inline constexpr std::string_view kNodesKey = "nodes";
inline constexpr std::string_view kNodesBackupKey = "backup-nodes";
// The objects below it are needed for one exchange: see storage/metadata/store_challenge.h.
inline constexpr std::string_view kChallengeKeyPrefix = "challenges/";
inline constexpr std::string_view kHistoryKeyPrefix = "history/";

// A deposed primary can write a checkpoint id that its successor also writes, so the term is part of the name.
struct CheckpointName {
  Term term = 0;
  uint64_t id = 0;

  bool operator==(const CheckpointName&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.term, self.id); }
};

std::string get_log_key(LogSlot slot);
std::string get_pack_key(PackId pack);
// The common prefix of the keys of `pack` and of all other packs of its term or import.
std::string get_pack_key_prefix(PackId pack);
std::string get_manifest_key(CheckpointName checkpoint);
std::string get_page_list_key(CheckpointName checkpoint);
std::string get_catalog_shard_key(CheckpointName checkpoint, uint32_t shard_index);
// For an update of the root with version `root_version`. `serial` differs between the lists of one term.
std::string get_held_pack_list_key(Term term, uint64_t root_version, uint64_t serial);
std::string get_challenge_key(uint64_t object_id);

// False for other objects below these prefixes, such as those of a nested database.
bool is_challenge_key(std::string_view key);
bool is_hot_set_key(std::string_view key);

// The inverses. They return nothing for any other key.
std::optional<LogSlot> parse_log_key(std::string_view key);
std::optional<PackId> parse_pack_key(std::string_view key);
std::optional<CheckpointName> parse_checkpoint_key(std::string_view key);
// Returns the term and the version of the root.
std::optional<std::pair<Term, uint64_t>> parse_held_pack_list_key(std::string_view key);

}  // namespace fstore
