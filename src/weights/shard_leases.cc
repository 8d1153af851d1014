#include "weights/shard_leases.h"

#include <absl/container/flat_hash_set.h>

#include "client/core/core.h"
#include "client/reads/lookup.h"

namespace leasehold::weights {
namespace {

std::span<std::string_view> take_window(std::span<std::string_view>& rest) {
  const std::span window = rest.first(std::min(rest.size(), client::kWindow));
  rest = rest.subspan(window.size());
  return window;
}

}  // namespace

Result<bool> ShardLeases::add(client::Call& call, std::span<const std::string> keys, uint8_t turn) {
  std::vector<std::string_view> lacking;
  for (const std::string& key : keys) {
    if (!held_.contains(key)) lacking.emplace_back(key);
  }
  Result<bool> whole = true;
  for (std::span rest = lacking; !rest.empty() && whole.ok() && *whole;)
    whole = lease(call, take_window(rest), turn);
  return whole;
}

Result<bool> ShardLeases::add_other_copies(client::Call& call) {
  const Time now = boot_time();
  for (auto& [key, copies] : held_) {
    if (check(key).ok())
      std::erase_if(copies, [&](const auto& held) { return !held->holding->check(now).ok(); });
  }
  const Result<std::shared_ptr<const client::Routes>> routes = core_.router.routes(call);
  LH_TRY(routes);
  const size_t all = (*routes)->map.copies;
  for (size_t turn = 1; turn <= all; ++turn) {
    std::vector<std::string> keys;
    for (const auto& [key, copies] : held_) {
      if (copies.size() < all) keys.push_back(key);
    }
    std::vector<std::string_view> lacking(keys.begin(), keys.end());
    for (std::span rest = lacking; !rest.empty();) LH_TRY(lease(call, take_window(rest), turn));
  }
  return std::ranges::all_of(held_, [&](const auto& each) { return each.second.size() >= all; });
}

Result<bool> ShardLeases::lease(client::Call& call, std::span<const std::string_view> keys,
                                uint8_t turn) {
  client::FoundList found(keys.size());
  for (size_t i = 0; i < found.size(); ++i) found[i] = {.index = i, .turn = turn};
  look_up(call, keys, found, client::Want::kNearLease);
  call.progressed(boot_time());
  Result<bool> whole = true;
  std::vector<client::Holding*> repeated;
  for (client::Found& item : found) {
    if (!item.holding) {
      if (whole.ok()) whole = item.error ? Result<bool>(*item.error) : false;
      continue;
    }
    auto& copies = held_[std::string(keys[item.index])];
    const auto is_there = [&](const auto& held) {
      return &held->holding->endpoint == &item.holding->endpoint;
    };
    if (std::ranges::any_of(copies, is_there)) {
      repeated.push_back(item.holding.get());
    } else {
      copies.emplace_back(new Held{std::move(item.holding)});
    }
  }
  release_all(core_, repeated);
  return whole;
}

Result<> ShardLeases::check(const std::string& key) const {
  Result<> valid;
  for (const auto& held : held_.at(key)) {
    valid = held->holding->check(boot_time());
    if (valid.ok()) break;
  }
  return valid;
}

void ShardLeases::keep_only(std::span<const std::string> keys) {
  const absl::flat_hash_set<std::string_view> kept(keys.begin(), keys.end());
  std::vector<std::shared_ptr<client::Holding>> owned;
  std::vector<client::Holding*> dropped;
  for (const auto& [key, copies] : held_) {
    if (kept.contains(key)) continue;
    for (const auto& held : copies) dropped.push_back(owned.emplace_back(held->holding).get());
  }
  absl::erase_if(held_, [&](const auto& entry) { return !kept.contains(entry.first); });
  if (!core_.inherited()) release_all(core_, dropped);
}

}  // namespace leasehold::weights
