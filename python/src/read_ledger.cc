#include "read_ledger.h"

#include <algorithm>

#include "base/error.h"
#include "client/internals.h"

namespace leasehold::python {
namespace {

// A function must meet its bound before its reads have filled a node, or it would wait for ever.
uint64_t half_of_smallest_node(const client::Core& core) {
  const std::shared_ptr<const client::Routes> routes = core.router.current();
  uint64_t least = UINT64_MAX;
  if (!routes) return least;
  for (const Member& member : routes->map.members) {
    if (member.memory > 0) least = std::min(least, member.memory / 2);
  }
  return least;
}

}  // namespace

Result<> ReadLedger::check_room(const HeldReads& reads) const {
  if (leases_ < kMostLeases && bytes_ < most_bytes_) return {};
  const auto is_held = [&](const std::string& key, const Lease& lease) {
    const auto found = by_key_.find(key);
    return found != by_key_.end() &&
           found->second.leases.contains(&client::Internals::holding(lease));
  };
  if (reads.are_all_under(is_held)) return {};
  return fail(Errc::kInvalidArgument,
              "aio.call holds a function's reads until it is awaited, up to {} of them or {}, and "
              "this one has {} with {}",
              kMostLeases, format_size(most_bytes_), leases_, format_size(bytes_));
}

void ReadLedger::add(HeldReads reads) {
  const client::Core* last = nullptr;
  reads.deal_out([&](const std::string& key, const Lease& lease) -> HeldReads& {
    client::Holding& holding = client::Internals::holding(lease);
    if (std::exchange(last, &holding.core) != &holding.core)
      most_bytes_ = std::min(most_bytes_, half_of_smallest_node(holding.core));
    OfKey& held = by_key_[key];
    if (held.leases.insert(&holding).second) {
      ++leases_;
      bytes_ += lease.size();
    }
    return held.reads;
  });
}

size_t ReadLedger::whole_reads(std::string_view key, Version version) const {
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return 0;
  return std::ranges::count_if(found->second.leases, [&](const client::Holding* lease) {
    return lease->grant.version == version && lease->whole_read();
  });
}

std::vector<std::string> ReadLedger::keys_with(std::string_view prefix) const {
  std::vector<std::string> keys;
  for (auto each = by_key_.lower_bound(prefix); each != by_key_.end(); ++each) {
    if (!each->first.starts_with(prefix)) break;
    keys.push_back(each->first);
  }
  return keys;
}

bool ReadLedger::any_read(const Client& client, std::string_view key,
                          absl::FunctionRef<bool(Version, uint32_t)> holds) const {
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return false;
  return std::ranges::any_of(found->second.leases, [&](const client::Holding* lease) {
    return &lease->core == client::Internals::core(client).get() &&
           holds(lease->grant.version, lease->grant.reads_left);
  });
}

HeldReads ReadLedger::take(const std::string& key) {
  auto held = by_key_.extract(key);
  if (!held) return {};
  leases_ -= held.mapped().leases.size();
  for (const client::Holding* lease : held.mapped().leases) bytes_ -= lease->grant.size;
  return std::move(held.mapped().reads);
}

HeldReads ReadLedger::take_all() {
  leases_ = bytes_ = 0;
  HeldReads all;
  for (auto& [key, held] : std::exchange(by_key_, {})) all.add(std::move(held.reads));
  return all;
}

}  // namespace leasehold::python
