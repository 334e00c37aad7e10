#include "cluster/membership/holdings_messages.h"

#include <algorithm>

namespace fstore {
namespace {

// A subscriber accepts a message of this size.
constexpr size_t kMaxPartBytes = kMiB;

PackIdList take_upper_half(PackIdList& list) {
  const std::vector<PackId> packs = list.list_packs();
  list.differences.resize(packs.size() / 2);
  return PackIdList::from_sorted({packs.begin() + std::ssize(list.differences), packs.end()});
}

}  // namespace

void send_holdings_update(Channel& channel, HoldingsUpdate update) {
  std::vector<HoldingsUpdate> parts;  // The last one is sent first.
  for (parts.push_back(std::move(update)); !parts.empty();) {
    if (SharedBytes message = encode_message(parts.back()); message->size() <= kMaxPartBytes) {
      channel.send_message(std::move(message));
      parts.pop_back();
      continue;
    }
    HoldingsUpdate lower_half = parts.back();
    lower_half.is_continued = true;
    parts.back().added = take_upper_half(lower_half.added);
    parts.back().removed = take_upper_half(lower_half.removed);
    parts.push_back(std::move(lower_half));
  }
}

Task<Result<HoldingsUpdate>> receive_holdings_update(Channel& channel, Duration idle_timeout) {
  std::vector<PackId> added;
  std::vector<PackId> removed;
  while (true) {
    const Result<SharedBytes> message = co_await channel.receive_message(idle_timeout);
    FSTORE_CO_RETURN_IF_ERROR(message);
    Result<HoldingsUpdate> update = decode_message<HoldingsUpdate>(**message);
    FSTORE_CO_RETURN_IF_ERROR(update);
    std::ranges::copy(update->added.list_packs(), std::back_inserter(added));
    std::ranges::copy(update->removed.list_packs(), std::back_inserter(removed));
    if (update->is_continued) continue;
    update->added = PackIdList::from_sorted(std::move(added));
    update->removed = PackIdList::from_sorted(std::move(removed));
    co_return update;
  }
}

}  // namespace fstore
