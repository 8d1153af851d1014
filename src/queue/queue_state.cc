#include "queue/queue_state.h"

namespace leasehold::queue {

QueueStats QueueState::stats(Time now) const {
  QueueStats stats = backlog.stats(now);
  stats.takers = matcher.takers();
  return stats += assemblies.stats();
}

void QueueState::describe_seal(AssemblyId id) {
  const Assembly& assembly = *assemblies.find(id);
  Item* seal = assembly.seal == 0 ? nullptr : backlog.find({id.partition, assembly.seal});
  if (seal == nullptr) return;
  seal->parts = std::max(assembly.names, 1U);
  seal->parts_size = assembly.bytes;
  seal->step = assembly.step;
}

void QueueState::note_expiring(AssemblyId id) {
  const Assembly* assembly = assemblies.find(id);
  if (assembly == nullptr || !assembly->was_sealed()) return;
  if (Item* seal = backlog.find({id.partition, assembly->seal})) seal->fate = Item::Fate::kExpired;
}

}  // namespace leasehold::queue
