#include "tools/history/register.h"

#include <algorithm>

namespace fstore::history {
namespace {

// Returns whether an indeterminate write certainly committed above `position` and is visible to the read.
bool is_overwritten(const Candidates& candidates, Position position) {
  return std::ranges::any_of(candidates.indeterminate, [&](const IndeterminateVersion* version) {
    return version->range->earliest > position && version->range->latest <= candidates.position;
  });
}

bool is_committed_source(const Candidates& candidates, ValueHash value) {
  return candidates.committed.value == value && !is_overwritten(candidates, candidates.committed.position);
}

// Returns the commit range of `source` on the assumption that the read returned it. The range may be empty.
CommitRange narrow_range(const Candidates& candidates, const IndeterminateVersion& source) {
  CommitRange range = *source.range;
  range.earliest = std::max(range.earliest, candidates.committed.position + 1);
  range.latest = std::min(range.latest, candidates.position);
  for (const IndeterminateVersion* other : candidates.indeterminate) {
    if (other != &source && other->last_read_position <= candidates.position) {
      range.earliest = std::max(range.earliest, other->last_read_position + 1);
    }
  }
  return range;
}

bool is_source(const Candidates& candidates, const IndeterminateVersion& version, ValueHash value) {
  if (version.value != value) return false;
  const CommitRange range = narrow_range(candidates, version);
  return range.earliest <= range.latest && !is_overwritten(candidates, range.latest);
}

}  // namespace

void VersionList::insert_version(Version version) {
  auto* const next = std::ranges::lower_bound(versions_, version.position, {}, &Version::position);
  if (next != versions_.end() && next->position == version.position) {
    *next = version;
  } else {
    versions_.insert(next, version);
  }
}

Version VersionList::find_version(Position position) const {
  if (!versions_.empty() && versions_.back().position <= position) return versions_.back();
  const auto* const next = std::ranges::upper_bound(versions_, position, {}, &Version::position);
  return next == versions_.begin() ? Version{} : *std::prev(next);
}

void VersionList::prune_versions(Position horizon) {
  auto* const next = std::ranges::upper_bound(versions_, horizon, {}, &Version::position);
  if (next - versions_.begin() < 2) return;
  versions_.erase(versions_.begin(), std::prev(next));
  versions_.shrink_to_fit();
}

bool Candidates::allows_value(ValueHash value) const {
  return is_committed_source(*this, value) ||
         std::ranges::any_of(indeterminate, [&](const auto* version) { return is_source(*this, *version, value); });
}

bool Candidates::observe_value(ValueHash value) {
  if (indeterminate.empty()) return committed.value == value;
  size_t source_count = is_committed_source(*this, value) ? 1 : 0;
  IndeterminateVersion* source = nullptr;
  for (IndeterminateVersion* version : indeterminate) {
    if (!is_source(*this, *version, value)) continue;
    source = version;
    ++source_count;
  }
  if (source_count != 1) return source_count > 1;

  Position source_position = committed.position;  // An upper bound.
  if (source != nullptr) {
    *source->range = narrow_range(*this, *source);
    source->last_read_position = std::max(source->last_read_position, position);
    source_position = source->range->latest;
  }
  // Every other write committed below the source, above the read, or never.
  for (IndeterminateVersion* other : indeterminate) {
    if (other == source) continue;
    CommitRange& range = *other->range;
    if (range.earliest > source_position) {
      range.earliest = std::max(range.earliest, position + 1);
    } else if (range.latest <= position) {
      range.latest = std::min(range.latest, source_position);
    }
  }
  return true;
}

}  // namespace fstore::history
