#include "client/writes/groups.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/error.h"
#include "client/writes/write.h"
#include "wire/reserved_keys.h"

namespace leasehold::client {
namespace {

using Refusals = absl::flat_hash_map<std::string_view, Error>;  // By group.

// One that waits for room and is freed by its reads can pass through a smaller node.
uint64_t room_for(const PutItem& item) {
  const bool passes = item.options.wait > 0s && item.options.retention.reads > 0;
  return passes ? 0 : item.size();
}

uint64_t smallest_copy(const Routes& routes, std::string_view group) {
  uint64_t least = UINT64_MAX;
  for (const Copy& copy : routes.partition(hash_bytes(group) % kPartitions).chain)
    least = std::min(least, routes.map.members[copy.member].memory);
  return least;
}

Refusals groups_too_large(const Routes& routes, std::span<const PutItem> items) {
  const PartitionMap& map = routes.map;
  uint64_t total = 0;
  for (const PutItem& item : items) total += room_for(item);
  const auto holds_all = [&](const Member& member) { return total <= member.memory; };
  if (map.hashing != Hashing::kByGroup || std::ranges::all_of(map.members, holds_all)) return {};

  absl::flat_hash_map<std::string_view, uint64_t> sizes;
  absl::flat_hash_set<std::string_view> keys;
  for (const PutItem& item : items) {
    if (!group_of(item.key).empty() && keys.insert(item.key).second)
      sizes[group_of(item.key)] += room_for(item);
  }
  Refusals refusals;
  for (const auto& [group, size] : sizes) {
    const uint64_t memory = smallest_copy(routes, group);
    if (size <= memory) continue;
    refusals.emplace(group, fail(Errc::kInvalidArgument,
                                 "the group {{{}}} has {} in this batch, and its node has {}; "
                                 "split it among several tags",
                                 printable(group), format_size(size), format_size(memory)));
  }
  return refusals;
}

std::vector<Maybe<Version>> put_valid(Core& core, std::span<const PutItem> items,
                                      const Refusals& refusals) {
  const auto check = [&](const PutItem& item) -> Result<> {
    const auto refusal = refusals.empty() ? refusals.end() : refusals.find(group_of(item.key));
    return refusal == refusals.end() ? wire::check_not_reserved(item.key) : refusal->second;
  };
  const auto is_valid = [&](const PutItem& item) { return check(item).ok(); };
  if (std::ranges::all_of(items, is_valid)) return write_puts(core, items);
  std::vector<PutItem> rest;
  std::ranges::copy_if(items, std::back_inserter(rest), is_valid);
  std::vector<Maybe<Version>> written = write_puts(core, rest);
  std::vector<Maybe<Version>> results;
  auto next = written.begin();
  for (const PutItem& item : items) {
    const Result<> valid = check(item);
    results.push_back(valid.ok() ? std::move(*next++) : valid.error());
  }
  return results;
}

void name_group(const Core& core, std::string_view key, Maybe<Version>& result) {
  if (result.ok() || result.error().code != Errc::kFull || group_of(key).empty() ||
      core.router.current()->map.hashing != Hashing::kByGroup)
    return;
  result = fail(Errc::kFull, "{}. All of the group {{{}}} must fit on that one node",
                result.error().message, printable(group_of(key)));
}

}  // namespace

std::vector<Maybe<Version>> put_groups(Core& core, std::span<const PutItem> items) {
  Refusals refusals;
  const auto has_group = [](const PutItem& item) { return !group_of(item.key).empty(); };
  if (items.size() > 1 && std::ranges::any_of(items, has_group)) {
    Call call(core);
    const Result<std::shared_ptr<const Routes>> routes = core.router.routes(call);
    if (!routes.ok()) return std::vector<Maybe<Version>>(items.size(), routes.error());
    refusals = groups_too_large(**routes, items);
  }
  std::vector<Maybe<Version>> results = put_valid(core, items, refusals);
  for (size_t i = 0; i < items.size(); ++i) name_group(core, items[i].key, results[i]);
  return results;
}

}  // namespace leasehold::client
