#include "replication/rival_reads.h"

#include "base/probe.h"

namespace leasehold::replication {

// The reads that the later chain has left go to those who were waiting in the earlier one.
void overrule_consumption(const Locked& at, Version value, uint32_t reads, const Tally& tally) {
  if (tally.latest.empty()) return;
  store::WriteLog& log = at.shard.log();
  const uint64_t consumption = store::id_of_consumption(value);
  const Version logged = log.find(at.id, consumption);
  const Version version = tally.latest.back().version;
  if (logged == 0 || logged >= version) return;
  LH_PROBE("counts.consumption_overruled_by_a_tally");
  std::vector<uint64_t> winners = log.ids_with(at.id, logged);
  std::ranges::sort(winners);
  winners.erase(std::unique(winners.begin(), winners.end()), winners.end());
  std::erase_if(winners, [&](uint64_t id) {
    const auto is_it = [&](AddedCount count) { return store::WriteLog::kept_of(count.id) == id; };
    return store::WriteLog::kept_of(consumption) == id || std::ranges::any_of(tally.latest, is_it);
  });
  winners.resize(std::min<size_t>(winners.size(), reads - std::min(reads, tally.known)));
  log.add_foreign(at.id, consumption, version);
  for (const uint64_t id : winners) log.add_foreign(at.id, id, version);
  for (const AddedCount count : tally.latest) {
    if (count.is_unheard_read()) log.add_foreign(at.id, count.id, version);
  }
}

}  // namespace leasehold::replication
