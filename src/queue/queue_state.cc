#include "queue/queue_state.h"

namespace leasehold::queue {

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
    if (dropped.size() < wire::kMaxTake) dropped.emplace_back(name);
  };
  for (const AssemblyId id : assemblies.drop_unfinished(min_step))
    note(assemblies.find(id)->name());
  for (const AssemblyId id : reservations.wholly_below(min_step)) {
    const Assembly* begun = assemblies.find(id);
    if (begun != nullptr && (begun->names > 0 || !begun->coming.empty())) continue;
    if (assemblies.drop(id)) note(reservations.of(id)->name);
  }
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

void QueueState::note_expiring(AssemblyId id) {
  const Assembly* assembly = assemblies.find(id);
  if (assembly == nullptr || !assembly->was_sealed()) return;
  if (Item* seal = backlog.find({id.partition, assembly->seal})) seal->fate = Item::Fate::kExpired;
}

}  // namespace leasehold::queue
