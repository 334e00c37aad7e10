#include "engine/feed/adopted_checkpoints.h"

#include <algorithm>
#include <ranges>

namespace fstore {
namespace {

constexpr size_t kMaxPointCount = 2048;
constexpr size_t kMaxNameChangeCount = 16384;

}  // namespace

void AdoptedCheckpoints::record_snapshot(const Snapshot& snapshot) {
  if (!has_position(snapshot, end_position_)) *this = {};
  end_position_ = snapshot.point.position;
  const LogPoint& point = snapshot.checkpoint.point;
  if (point.schema_epoch > end_epoch_) start_epoch_ = end_epoch_ = point.schema_epoch;
  record_name_changes(snapshot);
  if (points_.empty() || point.position > points_.back().position) add_point(point);
  if (point.position == points_.back().position) points_.back() = point;
  if (changes_.size() > kMaxNameChangeCount) {
    start_epoch_ = std::max(start_epoch_, changes_[changes_.size() - kMaxNameChangeCount].schema_epoch);
  }
  while (!changes_.empty() && changes_.front().schema_epoch <= start_epoch_) changes_.pop_front();
  points_.erase(points_.begin(), std::ranges::lower_bound(points_, start_epoch_, {}, &LogPoint::schema_epoch));
}

void AdoptedCheckpoints::record_name_changes(const Snapshot& snapshot) {
  std::vector<NameChange> new_changes;
  const bool is_complete = snapshot.visit_schema_changes(end_epoch_, [&](const Memtable::SchemaChange& change) {
    using enum OperationType;
    const Operation& operation = change.operation;
    if (operation.type == kCreateTable || operation.type == kAttachTable) {
      new_changes.push_back({change.schema_epoch, operation.table});
    } else if (operation.type == kDropTable || operation.type == kRenameTable) {
      new_changes.push_back({change.schema_epoch, operation.table, std::string(operation.key)});
    }
    return new_changes.size() <= kMaxNameChangeCount;
  });
  end_epoch_ = snapshot.point.schema_epoch;
  if (!is_complete) start_epoch_ = end_epoch_;
  std::ranges::move(std::views::reverse(new_changes), std::back_inserter(changes_));
}

// A full list loses every second point of its older half, so the distances grow with the age.
void AdoptedCheckpoints::add_point(const LogPoint& point) {
  if (points_.size() == kMaxPointCount) {
    for (size_t index = 0; index < kMaxPointCount / 4; ++index) points_[index] = points_[2 * index];
    points_.erase(points_.begin() + kMaxPointCount / 4, points_.begin() + kMaxPointCount / 2);
  }
  points_.push_back(point);
}

const LogPoint* AdoptedCheckpoints::find_point(Position position) const {
  const auto successor = std::ranges::upper_bound(points_, position, {}, &LogPoint::position);
  return successor != points_.begin() ? &*std::prev(successor) : nullptr;
}

TableNamesById AdoptedCheckpoints::restore_names(const Snapshot& snapshot, const LogPoint& point) const {
  FSTORE_CHECK(snapshot.point.schema_epoch == end_epoch_ && point.schema_epoch >= start_epoch_);
  TableNamesById names = index_names_by_id(snapshot.names);
  for (const NameChange& change : std::views::reverse(changes_)) {
    if (change.schema_epoch <= point.schema_epoch) break;
    if (change.previous_name.empty()) {
      names.erase(change.table);
    } else {
      names.insert_or_assign(change.table, TableName::create(change.table, change.previous_name));
    }
  }
  return names;
}

}  // namespace fstore
