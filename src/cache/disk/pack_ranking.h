#pragma once

#include <vector>

#include "cache/disk/pack_index.h"

namespace fstore {

struct RankedPack {
  [[nodiscard]] double get_read_density(double added_count = 0) const {
    return (state.read_count + added_count) / state.total_bytes;
  }
  [[nodiscard]] bool is_staged() const { return state.use == PackState::Use::kStaged; }

  PackId pack = 0;
  PackState state;
};

// Chooses the packs to fill, and those to evict for them. Each call examines a sample of bounded size, and successive
// samples rotate through all packs. Used on one executor.
class PackRanking {
 public:
  static constexpr size_t kSampleSize = 2048;

  PackRanking(const PackIndex& index, const PackSupplier& supplier) : index_(index), supplier_(supplier) {}

  // Live packs precede staged ones, and then those that are read most. The most urgent is last.
  std::vector<RankedPack> rank_missing_packs(PackIndex::Group group);
  // Returns a stored pack that is worth less than `candidate`, and that the caller then removes.
  std::optional<PackId> select_victim(const RankedPack& candidate);

 private:
  // What the zone loses with a copy, in ascending order.
  enum class Loss : uint8_t { kNothing, kStagedPack, kOneOfSeveralCopies, kOnlyCopy };
  struct Victim : RankedPack {
    Loss loss = Loss::kNothing;
  };

  std::vector<PackId> sample_group(PackIndex::Group group);
  [[nodiscard]] std::optional<Victim> find_victim(PackId pack) const;
  void rank_victims();

  const PackIndex& index_;
  const PackSupplier& supplier_;
  std::array<PackId, 3> last_sampled_packs_{};  // By group.
  size_t next_shard_index_ = 0;
  std::vector<Victim> victims_;  // The least valuable is last.
  TimePoint victims_expiry_time_ = kDistantPast;
};

}  // namespace fstore
