#include "cluster/queries.h"

#include "base/probe.h"
#include "replication/chain.h"
#include "replication/checkpoints.h"
#include "replication/messages.h"
#include "replication/owed_counts.h"

namespace leasehold::cluster {
namespace {

using store::Object;
using wire::Notice;
using What = Notice::What;

constexpr size_t kShedPage = 128;

// A term fixes who the holders are. Until the layers have gone, the key is then unknown.
void forget(const Locked& at, const Key& key, const Notice& notice) {
  const Role& role = at.role();
  const bool holder = notice.what == What::kForget;
  if (notice.term != role.term || !role.layers.sheds || !at.partition.ready ||
      holder == role.layers.onward.empty() || at.pending_for(key) != nullptr)
    return;
  if (const Object entry = at.shard.find(key);
      entry && (holder || entry.state() != store::State::kLive)) {
    if (!holder) LH_PROBE("queries.tombstone_shed");
    at.shard.erase(entry);
  }
  const What next = role.layers.last_holder ? What::kForgotten : What::kForget;
  for (const auto& peer : role.layers.onward) tell(at, peer, Notice{next, key.text, 0, role.term});
}

void restore_now(const Locked& at, const Key& key) {
  if (!at.partition.ready || at.role().repairs != Origin::kRestore || !at.shard.find(key) ||
      at.pending_for(key) != nullptr)
    return;
  LH_PROBE("queries.restored_on_demand");
  std::erase(at.partition.repair.keys, key.text);  // Each try that is refused puts it back there.
  ++at.partition.repair.outstanding;
  submit(at,
         {.op = {.origin = Origin::kRestore, .term = at.role().term, .key = std::string(key.text)},
          .hash = key.hash,
          .repair = true});
}

}  // namespace

void ask_for_restore(const Locked& at, const Key& key) {
  const Role& role = at.role();
  if (role.layers.restorer) tell(at, role.layers.restorer, Notice{What::kWanted, key.text});
}

size_t shed_tombstones(const Locked& at) {
  Partition& partition = at.partition;
  std::vector<Object> entries;
  partition.shed_cursor =
      at.shard.scan(at.id, partition.shed_cursor, kShedPage, entries) % kEndPosition;
  for (const Object entry : entries) {
    if (entry.state() != store::State::kLive && !wire::PrefixMark::in(entry.key()) &&
        at.pending_for(Key(entry.key())) == nullptr)
      tell(at, at.role().layers.restorer, Notice{What::kForget, entry.key(), 0, at.role().term});
  }
  return entries.size();
}

void take_notice(const Locked& at, const Key& key, const Notice& notice) {
  switch (notice.what) {
    case What::kLeasesEnded:
    case What::kReadsLeft:
      return take_count_notice(at, key, notice);
    case What::kWanted:
      return restore_now(at, key);
    case What::kCrowded:
      if (at.role().is_head()) ask_for_checkpoint(at, key.text);
      return start_follow_ups(at);
    case What::kForget:
    case What::kForgotten:
      return forget(at, key, notice);
  }
}

}  // namespace leasehold::cluster
