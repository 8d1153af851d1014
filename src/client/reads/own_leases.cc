#include "client/reads/own_leases.h"

#include <bit>

#include "client/reads/holding.h"
#include "lease/token.h"
#include "rpc/thread.h"

namespace leasehold::client {
namespace {

constexpr size_t kMostStraysOfAKey = 256;

}  // namespace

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

void OwnLeases::note_unreleased(const Holding& holding, const wire::TokenBytes& token) {
  if (!holding.grant.counted) return;
  const Lock lock(strays_mutex_);
  Strays& strays = strays_.update({holding.key_hash, holding.endpoint.id()});
  if (strays.version != holding.grant.version || strays.incarnation != holding.incarnation)
    strays = {holding.grant.version, holding.incarnation};
  if (strays.sequences.size() == kMostStraysOfAKey)
    strays.sequences.erase(strays.sequences.begin());
  strays.sequences.push_back(std::bit_cast<lease::Token>(token).sequence);
}

void OwnLeases::borrow(Holding& holding, bool borrowed) {
  const std::pair entry(holding.key_hash, &holding);
  const Lock lock(mutex_);
  borrowed ? void(borrowed_.insert(entry)) : void(borrowed_.erase(entry));
}

void OwnLeases::tell(wire::Search& search, Reader reader, uint64_t hash, Version version,
                     const rpc::Stream& node) {
  if (search.has_waited) {
    const Lock lock(strays_mutex_);
    const Strays* const strays = strays_.find({hash, node.endpoint->id()});
    if (strays != nullptr && strays->version == version && strays->incarnation == node.incarnation)
      search.left_leases = strays->sequences;
  }
  const Time now = boot_time();
  const Lock lock(mutex_);
  for (const ByHash* leases : {&held_, &borrowed_}) {
    for (auto each = leases->lower_bound({hash, nullptr});
         each != leases->end() && each->first == hash; ++each) {
      const Holding& held = *each->second;
      if (held.grant.version == version && held.incarnation == node.incarnation &&
          held.is_in_force(now) && held.reader() == reader)
        ++search.own_leases;
    }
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
