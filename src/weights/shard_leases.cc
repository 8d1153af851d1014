#include "weights/shard_leases.h"

#include <absl/container/flat_hash_set.h>

#include "client/core/core.h"
#include "client/reads/lookup.h"

namespace leasehold::weights {

Result<bool> ShardLeases::add(client::Call& call, std::span<const std::string> keys, uint8_t turn) {
  std::vector<std::string_view> lacking;
  for (const std::string& key : keys) {
    if (!held_.contains(key)) lacking.emplace_back(key);
  }
  Result<bool> whole = true;
  for (std::span rest = lacking; !rest.empty() && whole.ok() && *whole;) {
    client::FoundList found(std::min(rest.size(), client::kWindow));
    for (size_t i = 0; i < found.size(); ++i) found[i] = {.index = i, .turn = turn};
    look_up(call, rest.first(found.size()), found, client::Want::kNearLease);
    call.progressed(boot_time());
    for (client::Found& item : found) {
      if (item.holding) {
        held_.emplace(rest[item.index], new Held{std::move(item.holding)});
      } else if (whole.ok()) {
        whole = item.error ? Result<bool>(*item.error) : false;
      }
    }
    rest = rest.subspan(found.size());
  }
  return whole;
}

void ShardLeases::keep_only(std::span<const std::string> keys) {
  const absl::flat_hash_set<std::string_view> kept(keys.begin(), keys.end());
  std::vector<std::shared_ptr<client::Holding>> owned;
  std::vector<client::Holding*> dropped;
  for (const auto& [key, held] : held_) {
    if (!kept.contains(key)) dropped.push_back(owned.emplace_back(held->holding).get());
  }
  absl::erase_if(held_, [&](const auto& entry) { return !kept.contains(entry.first); });
  if (!core_.inherited()) release_all(core_, dropped);
}

}  // namespace leasehold::weights
