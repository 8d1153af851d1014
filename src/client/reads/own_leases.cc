#include "client/reads/own_leases.h"

#include "client/reads/holding.h"
#include "rpc/thread.h"

namespace leasehold::client {

Reader this_reader() {
  const rpc::Cancelled* caller = rpc::this_thread.cancelled;
  while (caller != nullptr && caller->outer != nullptr) caller = caller->outer;
  return caller != nullptr ? Reader{caller} : &rpc::this_thread;
}

void OwnLeases::list(Holding& holding, bool held) {
  const std::pair entry(holding.key_hash, &holding);
  const Lock lock(mutex_);
  held ? void(held_.insert(entry)) : void(held_.erase(entry));
}

bool OwnLeases::empty() {
  const Lock lock(mutex_);
  return held_.empty();
}

void OwnLeases::for_each(absl::FunctionRef<void(const Holding&)> visit) {
  const Time now = boot_time();
  const Lock lock(mutex_);
  for (const auto& [hash, lease] : held_) {
    if (!lease->is_placeholder() && lease->may_reach_its_reader(now)) visit(*lease);
  }
}

void OwnLeases::note_lost(uint64_t hash, const rpc::Endpoint& node) {
  const Lock lock(strays_mutex_);
  ++strays_.update({hash, node.id()}).just_lost;
}

void OwnLeases::note_unreleased(const Holding& holding) {
  if (!holding.grant.counted) return;
  const Lock lock(strays_mutex_);
  Strays& strays = strays_.update({holding.key_hash, holding.endpoint.id()});
  strays.hear_of(holding.grant.version);
  ++strays.unreleased;
}

void OwnLeases::tell(wire::Search& search, uint64_t hash, Version version,
                     const rpc::Stream& node) {
  if (search.has_waited) {
    const Lock lock(strays_mutex_);
    if (Strays* const strays = strays_.find({hash, node.endpoint->id()})) {
      strays->hear_of(version);
      search.lost_leases = strays->lost;
      search.own_leases = strays->unreleased;
    }
  }
  const Time now = boot_time();
  const Lock lock(mutex_);
  for (auto each = held_.lower_bound({hash, nullptr}); each != held_.end() && each->first == hash;
       ++each) {
    const Holding& held = *each->second;
    if (held.grant.version == version && held.incarnation == node.incarnation &&
        held.is_in_force(now) && held.is_this_readers())
      ++search.own_leases;
  }
}

std::optional<Counts::Ticket> OwnLeases::count_by(const wire::TokenBytes& token) {
  const Lock lock(mutex_);
  for (const auto& [hash, each] : held_) {
    if (each->count_by(token)) return each->take_count();
  }
  return std::nullopt;
}

}  // namespace leasehold::client
