#include "queue/queue_state.h"

namespace leasehold::queue {
namespace {

constexpr size_t kMostDroppedNames = 65536;

}  // namespace

QueueStats QueueState::stats(Time now) const {
  QueueStats stats = backlog.stats(now);
  stats.takers = matcher.takers();
  stats.reserved = reservations.items();
  return stats += assemblies.stats();
}

void QueueState::set_led(const Heads& heads, Time now, Time leases_end) {
  assemblies.set_led(heads, now);
  quota.adopt(heads);
  for (const AssemblyId id : reservations.set_led(heads, leases_end)) quota.follow(id);
}

void QueueState::describe_seal(AssemblyId id) {
  const Assembly& assembly = *assemblies.find(id);
  Item* seal = assembly.seal == 0 ? nullptr : backlog.find({id.partition, assembly.seal});
  if (seal == nullptr) return;
  seal->parts = std::max(assembly.names, 1U);
  seal->parts_size = assembly.bytes;
  backlog.set_step({id.partition, assembly.seal}, *seal, assembly.step);
}

// Once an item is begun, its parts say its step.
void QueueState::drop_unfinished(uint64_t min_step) {
  if (min_step == 0) return;
  const auto note = [&](std::string_view name) {
    if (dropped.size() < kMostDroppedNames) dropped.emplace_back(name);
  };
  for (const AssemblyId id : assemblies.drop_unfinished(min_step))
    note(assemblies.find(id)->name());
  for (const AssemblyId id : reservations.wholly_below(min_step)) {
    const Assembly* begun = assemblies.find(id);
    if (begun != nullptr && (begun->names > 0 || !begun->coming.empty())) continue;
    if (assemblies.drop(id)) note(reservations.of(id)->name);
  }
}

std::vector<std::string> QueueState::take_dropped() {
  const auto first = dropped.end() - std::min<ptrdiff_t>(std::ssize(dropped), wire::kMaxTake);
  std::vector<std::string> names(std::make_move_iterator(first),
                                 std::make_move_iterator(dropped.end()));
  dropped.erase(first, dropped.end());
  return names;
}

void QueueState::spend(AssemblyId id) {
  if (reservations.empty()) return;
  reservations.spend(id);
  quota.follow(id);
}

wire::ItemPlace QueueState::place_of(AssemblyId id, uint64_t reservation) const {
  const Assembly* assembly = assemblies.find(id);
  return {.finished = assembly != nullptr && assembly->seal != 0,
          .shared = reservations.has_live(id, reservation),
          .room = std::max(assembly != nullptr ? assembly->bytes : 0,
                           reservations.of(id).value_or(Reservations::Summary{}).size)};
}

uint64_t QueueState::set_aside_for(AssemblyId id) const {
  const uint64_t allowance = quota.allowance_of(id);
  return allowance - std::min(allowance, place_of(id, 0).room);
}

void QueueState::note_expiring(AssemblyId id) {
  const Assembly* assembly = assemblies.find(id);
  if (assembly == nullptr || !assembly->was_sealed()) return;
  if (Item* seal = backlog.find({id.partition, assembly->seal})) seal->fate = Item::Fate::kExpired;
}

}  // namespace leasehold::queue
