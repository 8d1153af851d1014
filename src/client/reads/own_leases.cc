#include "client/reads/own_leases.h"

#include "client/reads/holding.h"
#include "rpc/thread.h"

namespace leasehold::client {

Reader new_reader() {
  static constinit std::atomic<Reader> last{0};
  return ++last;
}

Reader this_reader() {
  if (rpc::this_thread.reader == 0) rpc::this_thread.reader = new_reader();
  return rpc::this_thread.reader;
}

AsReader::AsReader(Reader reader) { rpc::this_thread.reader = reader; }

AsReader::~AsReader() { rpc::this_thread.reader = outer_; }

void OwnLeases::list(Holding& holding, bool held) {
  if (!holding.is_placeholder())
    held ? holding.core.loans.note_grant(holding) : holding.core.loans.note_end(holding);
  const std::pair entry(holding.key_hash, &holding);
  const Lock lock(mutex_);
  held ? void(held_.insert(entry)) : void(held_.erase(entry));
  if (holding.is_placeholder()) held ? ++placeholders_ : --placeholders_;
}

bool OwnLeases::empty() {
  const Lock lock(mutex_);
  return held_.empty();
}

void OwnLeases::for_each(absl::FunctionRef<void(const Holding&)> visit) {
  const Time now = boot_time();
  const Lock lock(mutex_);
  for (const auto& [hash, lease] : held_) {
    if (!lease->is_placeholder() && (lease->is_in_force(now) || lease->is_on_its_way()))
      visit(*lease);
  }
}

void OwnLeases::find_placeholders(const Holding& lease,
                                  std::vector<std::shared_ptr<Holding>>& found) {
  const Lock lock(mutex_);
  for (auto each = held_.lower_bound({lease.key_hash, nullptr});
       each != held_.end() && each->first == lease.key_hash; ++each) {
    if (!each->second->holds_place_of(lease)) continue;
    if (auto alive = each->second->weak_from_this().lock()) found.push_back(std::move(alive));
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

void OwnLeases::tell(wire::Search& search, Reader reader, uint64_t hash, Version version,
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
        held.is_in_force(now) && held.reader() == reader)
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
