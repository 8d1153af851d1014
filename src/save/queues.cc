#include "save/queues.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/checksum.h"
#include "client/core/questions.h"
#include "wire/queue_messages.h"

namespace leasehold::save {
namespace {

constexpr Duration kTimeToConfirm = 1s;

std::optional<wire::ItemKey> item_of(const Entry& entry) {
  if (!entry.retention.keep || entry.retention.reads > 0) return std::nullopt;
  return wire::ItemKey::parse(entry.key);
}

std::optional<wire::ItemKey> receipt_of(const Entry& entry) {
  if (!entry.retention.keep || entry.retention.reads == 0 || entry.size > 0) return std::nullopt;
  return wire::ItemKey::parse(entry.key);
}

// See must_follow().
int rank_in_a_load(const Entry& entry) {
  const std::optional<wire::PartKey> part = wire::PartKey::parse(entry.key);
  return !part || !part->has_readers() ? 2 : part->addition ? 0 : 1;
}

// The key that says whether a standby or a part counts. It is empty for any other entry.
std::string decider_of(const Entry& entry) {
  if (const auto item = item_of(entry)) return item->standby ? wire::item_key_of(entry.key) : "";
  const std::optional<wire::PartKey> part = wire::PartKey::parse(entry.key);
  return part ? wire::seal_key(part->queue, part->assembly()) : "";
}

// The receipt of an item of parts shuts out repeats, and goes on doing so for the rest of its time.
bool keep_receipt(Entry& receipt) {
  Retention& retention = receipt.retention;
  const Duration left = wire::kReceiptLasts - receipt.age;
  retention.ttl = retention.ttl > 0s ? std::min(retention.ttl, left) : left;
  return wire::is_seal(receipt.key) && retention.reads != wire::kReadsOfRemoval && left > 0s;
}

// A snapshot lists a part that has expired, with no bytes and a negative ttl. Its item has ended,
// though the head may have yet to leave the receipt.
void leave_receipts_for_expired_parts(Entries& entries) {
  absl::flat_hash_set<std::string> ended;
  const auto has_expired = [](const Entry& entry) { return entry.retention.ttl < 0s; };
  for (const Entry& entry : entries) {
    if (has_expired(entry)) ended.insert(decider_of(entry));
  }
  if (ended.empty()) return;
  std::erase_if(entries, [&](const Entry& entry) {
    if (is_receipt(entry)) ended.erase(entry.key);
    return has_expired(entry) || ended.contains(entry.key);
  });
  for (const std::string& seal : ended) {
    entries.push_back({.key = seal,
                       .digest = digest_of({}),
                       .retention = {.keep = true, .reads = wire::reads_of_receipt(0)}});
  }
}

// The parts of one item with readers. It empties the keys of those that would be repeats.
void count_parts_of_item(std::span<Entry* const> entries) {
  std::vector<wire::PartKey> parts;
  parts.reserve(entries.size());
  absl::flat_hash_set<std::string_view> names;
  absl::flat_hash_set<uint64_t> additions;
  uint32_t said = 0;
  for (const Entry* entry : entries) {
    const wire::PartKey& part = parts.emplace_back(*wire::PartKey::parse(entry->key));
    if (part.addition.is_last()) additions.insert(part.addition.id);
    if (part.addition) continue;
    names.insert(part.name);
    if (!part.counted) said = std::max(said, part.parts);
  }
  // After a merge, a writer's part may have an added one's name, or another writer's.
  for (const wire::PartKey& part : parts) {
    if (part.addition && additions.contains(part.addition.id)) names.erase(part.name);
  }
  const auto count = static_cast<uint32_t>(std::min<size_t>(names.size(), wire::kMaxParts));
  std::vector<bool> is_first(parts.size());
  for (size_t i = 0; i < parts.size(); ++i)
    is_first[i] = !parts[i].addition && names.erase(parts[i].name) > 0;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (parts[i].addition) continue;
    parts[i].parts = std::max(said, count);
    parts[i].counted = said == 0;
    entries[i]->key = is_first[i] ? parts[i].text() : "";
  }
}

}  // namespace

std::optional<wire::ItemKey> whole_item(const Entry& entry) {
  const std::optional<wire::ItemKey> item = item_of(entry);
  return item && !item->seal ? item : std::nullopt;
}

bool is_seal(const Entry& entry) { return item_of(entry).value_or(wire::ItemKey{}).seal; }

bool is_made_anew(const Entry& entry) { return is_seal(entry) && !wire::is_ticket(entry.key); }

bool must_follow(const Entry& last, const Entry& next) {
  return rank_in_a_load(last) < rank_in_a_load(next);
}

bool may_overdraw(const Entry& entry) { return is_seal(entry) || wire::is_end_mark(entry.key); }

bool is_receipt(const Entry& entry) { return receipt_of(entry).has_value(); }

bool has_nothing(const Index& index) { return std::ranges::all_of(index.entries, is_receipt); }

bool is_queued(const Entry& entry) { return item_of(entry) || wire::PartKey::parse(entry.key); }

// A standby counts if its item's key has a receipt that names it. If that key has nothing, one of
// the item's standbys does.
void settle_queues(Entries& entries) {
  leave_receipts_for_expired_parts(entries);
  absl::flat_hash_map<std::string, std::optional<Entry>> deciders;
  for (const Entry& entry : entries) deciders[decider_of(entry)];
  for (const Entry& entry : entries) {
    if (const auto decider = deciders.find(entry.key); decider != deciders.end())
      decider->second = entry;
  }
  absl::flat_hash_set<std::string> stood_in_for;
  const auto counts = [&](Entry& entry) {
    const std::string key = decider_of(entry);
    if (key.empty()) return !receipt_of(entry) || keep_receipt(entry);
    const std::optional<Entry>& decider = deciders[key];
    if (item_of(entry)) {
      return decider ? decider->retention.reads == wire::reads_of_receipt(hash_key(entry.key))
                     : stood_in_for.insert(key).second;
    }
    // Parts come before their seal. Those with none come first, since a seal may overdraw a job.
    entry.age = decider ? decider->age + 1ns : Duration::max();
    return !decider || !receipt_of(*decider);
  };
  Entries queued;
  size_t others = 0;
  for (Entry& entry : entries) {
    if (!counts(entry)) continue;
    is_queued(entry) ? queued.push_back(std::move(entry)) : std::swap(entries[others++], entry);
  }
  entries.resize(others);
  std::ranges::sort(entries, {}, &Entry::offset);
  std::ranges::sort(queued, std::greater(), &Entry::age);
  // A head leaves an item alone until it has a writer's part, even if the load's lock has lapsed.
  std::ranges::stable_sort(queued, {}, rank_in_a_load);
  for (Entry& entry : queued) {
    if (!item_of(entry)) continue;
    entry.deliveries.waited_ms =
        std::clamp<int64_t>(entry.age / 1ms, 0, wire::Deliveries::kLongestWait);
  }
  std::ranges::move(queued, std::back_inserter(entries));
}

std::vector<NarrowQueue> narrow_queues(const Entries& entries, std::span<const wire::Cut> cuts) {
  struct Seen {
    absl::flat_hash_set<uint16_t> heads;
    uint64_t items = 0;
    uint64_t bytes = 0;
    uint64_t limit = 0;
  };
  std::map<std::string_view, Seen> queues;
  for (const Entry& entry : entries) {
    if (const auto item = whole_item(entry)) {
      Seen& seen = queues[item->queue];
      seen.heads.insert(entry.head);
      ++seen.items;
      seen.bytes += entry.size;
    }
  }
  size_t heads = 0;
  for (const wire::Cut& cut : cuts) {
    heads += cut.headed.empty() ? 0 : 1;
    for (const auto& [name, limit] : cut.limits) {
      if (const auto seen = queues.find(name); seen != queues.end())
        seen->second.limit = std::max(seen->second.limit, limit);
    }
  }
  std::vector<NarrowQueue> narrow;
  for (const auto& [name, seen] : queues) {
    if (seen.limit == 0 && seen.heads.size() >= heads) continue;
    narrow.push_back({std::string(name), static_cast<uint32_t>(seen.heads.size()), seen.limit,
                      seen.bytes / seen.items});
  }
  return narrow;
}

void pass_seals_to_parts(Entries& entries) {
  absl::flat_hash_map<std::string, Entries> parts;  // By their seal.
  for (const Entry& entry : entries) {
    if (is_made_anew(entry)) parts[entry.key];
  }
  if (parts.empty()) return;
  Entries others;
  for (Entry& entry : std::exchange(entries, {})) {
    const auto own = parts.find(decider_of(entry));
    (own != parts.end() ? own->second : others).push_back(std::move(entry));
  }
  for (Entry& entry : others) {
    if (auto own = parts.extract(entry.key)) {
      for (Entry& part : own.mapped())
        entries.emplace_back(std::move(part)).deliveries = entry.deliveries;
    }
    entries.push_back(std::move(entry));
  }
}

void count_writers_parts(Entries& entries) {
  absl::flat_hash_map<std::string, std::vector<Entry*>> items;
  absl::flat_hash_set<std::string> written;
  for (Entry& entry : entries) {
    const std::optional<wire::PartKey> part = wire::PartKey::parse(entry.key);
    if (part && !part->readers.empty()) items[decider_of(entry)].push_back(&entry);
    if (part && !part->addition) written.insert(decider_of(entry));
  }
  for (const auto& [seal, parts] : items) count_parts_of_item(parts);
  std::erase_if(entries, [&](const Entry& entry) {
    return entry.key.empty() ||
           (wire::PartKey::parse(entry.key) && !written.contains(decider_of(entry)));
  });
}

// If it fails, the items only leave receipts.
void confirm_items(client::Core& core, std::span<const Entry* const> entries,
                   std::span<const Version> versions, std::span<const NarrowQueue> narrow) {
  const std::shared_ptr<const client::Routes> routes = core.router.current();
  std::map<std::pair<client::Endpoint*, std::string_view>, std::vector<wire::ItemId>> by_head;
  for (size_t i = 0; i < entries.size(); ++i) {
    const std::optional<wire::ItemKey> item = whole_item(*entries[i]);
    const PartitionId partition = routes->map.partition_of(hash_key(entries[i]->key));
    client::Endpoint* head = routes->head_of(partition);
    if (item && versions[i] != 0 && head != nullptr)
      by_head[{head, item->queue}].push_back({partition, versions[i]});
  }
  client::Call call(core);
  client::Questions<wire::Confirm> questions(call);
  for (const auto& [to, items] : by_head) {
    wire::Confirm confirm{to.second};
    confirm.items.assign(items.begin(), items.end());
    const auto queue = std::ranges::lower_bound(narrow, to.second, std::less(), &NarrowQueue::name);
    if (queue != narrow.end() && queue->name == to.second) confirm.limit = queue->limit;
    questions.add(*to.first, confirm, kTimeToConfirm);
  }
  questions.ask();
}

}  // namespace leasehold::save
