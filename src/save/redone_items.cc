#include "save/redone_items.h"

#include "base/probe.h"
#include "save/workers.h"
#include "wire/item_key.h"

namespace leasehold::save {
namespace {

// The key of the item's seal if that is an addition, and otherwise empty.
std::string item_added_to(std::string_view key) {
  const std::optional<wire::PartKey> part = wire::PartKey::parse(key);
  return part && part->addition ? wire::seal_key(part->queue, part->assembly()) : "";
}

std::string item_of_ticket(std::string_view key) {
  const wire::ItemKey ticket = *wire::ItemKey::parse(key);
  return wire::seal_key(wire::root_of(ticket.queue), {partition_of(hash_key(key)), ticket.id});
}

}  // namespace

// A put that was repeated after a fault finds the load's own part.
Result<bool> RedoneItems::is_stored(const Entry& entry, Bytes value) const {
  Maybe<std::string> stored;
  LH_TRY(through_failovers(
      core_,
      [&](client::Call& /*call*/) {
        stored = client_.get(entry.key);
        return stored.ok() ? Result<>() : stored.error();
      },
      kLoadsPatience));
  return *stored == as_text(value);
}

// Gives the removes of the item's additions, the first time.
std::vector<client::RemoveItem> RedoneItems::mark_redone(const std::string& seal) {
  const Lock lock(mutex_);
  if (redone_.empty()) {
    for (const Entry& entry : entries_) {
      if (const std::string item = item_added_to(entry.key); !item.empty())
        additions_[item].push_back({entry.key, wire::kOnlyTheAddition});
    }
  }
  redone_.insert(seal);
  return std::exchange(additions_[seal], {});
}

Result<> RedoneItems::note_found(const Entry& entry, Bytes value) {
  const std::optional<wire::PartKey> part = wire::PartKey::parse(entry.key);
  if (!part || part->addition || !part->has_readers()) return {};
  const Result<bool> is_own = is_stored(entry, value);
  LH_TRY(is_own);
  if (*is_own) return {};
  LH_PROBE("load.item_redone");
  const auto removes = mark_redone(wire::seal_key(part->queue, part->assembly()));
  return through_failovers(
      core_,
      [&](client::Call& /*call*/) -> Result<> {
        for (const Result<bool>& removed : write_removes(core_, removes, lock_.writer()))
          LH_TRY(removed);
        return {};
      },
      kLoadsPatience);
}

bool RedoneItems::is_outdated(const Entry& entry) const {
  const Lock lock(mutex_);
  return !redone_.empty() &&
         redone_.contains(wire::is_ticket(entry.key) ? item_of_ticket(entry.key)
                                                     : item_added_to(entry.key));
}

}  // namespace leasehold::save
