#include "cluster/queries.h"

#include "base/probe.h"
#include "replication/chain.h"
#include "replication/checkpoints.h"
#include "replication/messages.h"
#include "replication/owed_counts.h"
#include "replication/range_tombstones.h"
#include "replication/stuck_merges.h"

namespace leasehold::cluster {

using wire::Notice;
using What = Notice::What;

void restore_now(const Locked& at, const Key& key) {
  if (!at.partition.ready || at.role().repairs != Origin::kRestore ||
      at.pending_for(key) != nullptr)
    return;
  note_wanted(at, key);
  if (!at.shard.find(key)) return report_restore(at, key, 0, Status::kOk);
  LH_PROBE("queries.restored_on_demand");
  std::erase(at.partition.repair.keys, key.text);  // Each try that is refused puts it back there.
  ++at.partition.repair.outstanding;
  submit(at,
         {.op = {.origin = Origin::kRestore, .term = at.role().term, .key = std::string(key.text)},
          .hash = key.hash,
          .repair = true});
}

void take_notice(const Locked& at, const Key& key, const Notice& notice) {
  switch (notice.what) {
    case What::kLeasesEnded:
    case What::kReadsLeft:
      return take_count_notice(at, key, notice);
    case What::kWanted:
      return restore_now(at, key);
    case What::kLeftOnLayer:
      return take_restorers_word(at, notice);
    case What::kLeftOut:
      return explain_page(at, key, notice);
    case What::kEvicted:
      return take_explanation(at, notice);
    case What::kCrowded:
      if (at.role().is_head()) ask_for_checkpoint(at, key.text);
      return start_follow_ups(at);
  }
}

}  // namespace leasehold::cluster
