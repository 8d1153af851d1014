#include "save/queues.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/core/questions.h"
#include "client/reads/lookup.h"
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

// The key that says whether a standby or a part counts. It is empty for any other entry.
std::string decider_of(const Entry& entry) {
  if (const auto item = item_of(entry)) return item->standby ? wire::item_key_of(entry.key) : "";
  const std::optional<wire::PartKey> part = wire::PartKey::parse(entry.key);
  return part ? wire::seal_key(part->queue, part->assembly()) : "";
}

// Requests by head and queue.
template <typename Request>
class Letters {
 public:
  explicit Letters(const client::Routes& routes) : routes_(routes) {}

  Request& about(const Entry& entry, PartitionId& partition) {
    partition = routes_.map.partition_of(hash_key(entry.key));
    const std::string_view queue = queue_of(entry.key);
    return requests_.try_emplace({routes_.head_of(partition), queue}, Request{queue}).first->second;
  }

  Result<> send(client::Call& call, Duration silence_timeout) const {
    client::Questions questions(call);
    for (const auto& [to, request] : requests_) {
      if (to.first == nullptr) return Error{Errc::kUnavailable, "the head of some items is down"};
      questions.add(*to.first, request, silence_timeout);
    }
    for (const Result<std::string>& answer : questions.ask()) LH_TRY(answer);
    return {};
  }

 private:
  const client::Routes& routes_;
  std::map<std::pair<client::Endpoint*, std::string_view>, Request> requests_;
};

// As a taker would that has had each so often, and hands it back.
Result<> raise_counts(client::Call& call, std::span<const Entry* const> items) {
  std::vector<std::string_view> keys;
  std::vector<client::Found> found;
  for (const Entry* item : items) {
    found.push_back({.index = keys.size()});
    keys.emplace_back(item->key);
  }
  client::look_up(call, keys, found, client::Want::kLease);
  const auto routes = call.core().router.routes(call);
  LH_TRY(routes);
  Letters<wire::Hold> holds(**routes);
  for (size_t i = 0; i < items.size(); ++i) {
    if (const std::optional<Error>& error = found[i].error) return *error;
    if (!found[i].holding) continue;  // It has expired, or a taker has been quick.
    wire::Held held{.item = {.version = found[i].holding->grant.version},
                    .claim = call.core().next_write_id(),
                    .deliveries = items[i]->deliveries.count,
                    .max_deliveries = items[i]->deliveries.limit};
    wire::Hold& hold = holds.about(*items[i], held.item.partition);
    hold.items.push_back(held);
  }
  return holds.send(call, kNever);
}

}  // namespace

std::optional<wire::ItemKey> whole_item(const Entry& entry) {
  const std::optional<wire::ItemKey> item = item_of(entry);
  return item && !item->seal ? item : std::nullopt;
}

bool is_seal(const Entry& entry) { return item_of(entry).value_or(wire::ItemKey{}).seal; }

bool is_receipt(const Entry& entry) { return receipt_of(entry).has_value(); }

bool is_ended_seal(const Entry& entry) { return receipt_of(entry).value_or(wire::ItemKey{}).seal; }

bool is_queued(const Entry& entry) { return item_of(entry) || wire::PartKey::parse(entry.key); }

// A standby counts if its item's key has a receipt that names it. If that key has nothing, one of
// the item's standbys does.
void settle_queues(Entries& entries) {
  absl::flat_hash_map<std::string, std::optional<Entry>> deciders;
  for (const Entry& entry : entries) deciders[decider_of(entry)];
  for (const Entry& entry : entries) {
    if (const auto decider = deciders.find(entry.key); decider != deciders.end())
      decider->second = entry;
  }
  absl::flat_hash_set<std::string> stood_in_for;
  const auto counts = [&](Entry& entry) {
    const std::string key = decider_of(entry);
    if (key.empty()) return !receipt_of(entry) || is_ended_seal(entry);
    const std::optional<Entry>& decider = deciders[key];
    if (item_of(entry)) {
      return decider ? decider->retention.reads == wire::reads_of_receipt(hash_key(entry.key))
                     : stood_in_for.insert(key).second;
    }
    if (decider) entry.age = decider->age + 1ns;  // Parts come before their seal.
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
  std::ranges::move(queued, std::back_inserter(entries));
}

Result<> restore_items(client::Core& core, std::span<const Entry* const> entries,
                       std::span<const Version> versions) {
  client::Call call(core);
  const std::shared_ptr<const client::Routes> routes = core.router.current();
  Letters<wire::Confirm> confirms(*routes);
  std::vector<const Entry*> delivered;
  for (size_t i = 0; i < entries.size(); ++i) {
    if (entries[i]->deliveries.count > 0) delivered.push_back(entries[i]);
    if (versions[i] == 0 || !whole_item(*entries[i])) continue;
    wire::ItemId id{.version = versions[i]};
    wire::Confirm& confirm = confirms.about(*entries[i], id.partition);
    confirm.items.push_back(id);
  }
  while (!delivered.empty()) {
    Result<> raised = raise_counts(call, delivered);
    if (raised.ok()) break;
    if (raised.error().code != Errc::kUnavailable) return raised;
    call.note(raised.error());
    LH_TRY(call.pause());
  }
  std::ignore = confirms.send(call, kTimeToConfirm);  // Without it, items only leave receipts.
  return {};
}

}  // namespace leasehold::save
