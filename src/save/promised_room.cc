#include "save/promised_room.h"

#include "base/prefixed.h"
#include "client/core/questions.h"
#include "save/budget.h"
#include "store/table.h"

namespace leasehold::save {
namespace {

constexpr Duration kTimeToRenewRoom = 250ms;
constexpr Duration kSilenceOverRoom = 1s;

}  // namespace

void PromisedRoom::add(const Entry& entry, int64_t times) {
  const PartitionId id = census_.routes->map.partition_of(hash_key(entry.key));
  Need& need = is_evictable(entry) ? needs_[id].on_the_head : needs_[id].on_each_copy;
  need.bytes += times * static_cast<int64_t>(store::footprint(entry.size));
  need.table.slots += times;
  need.table.record_bytes += times * static_cast<int64_t>(record_size_of(entry));
  const NodeRoom& head = census_.rooms[census_.routes->partition(id).chain[0].member];
  if (const wire::JobRoom* job = job_of(head.sure.jobs, entry.key))
    need.of_jobs[job->prefix] += times * static_cast<int64_t>(cost_to_job(entry, head));
}

std::vector<wire::PromiseRoom> PromisedRoom::requests(const client::Routes& routes) const {
  wire::PromiseRoom blank{.prefix = prefix_, .id = load_, .has_begun = obtained_};
  blank.needed.shards.resize(store::kShards);
  std::vector all(routes.endpoints.size(), blank);
  const auto include = [&](const Need& need, PartitionId id, const Copy& copy) {
    wire::Space& sum = all[copy.member].needed;
    sum.bytes += need.bytes;
    sum.shards[id % store::kShards].slots += need.table.slots;
    sum.shards[id % store::kShards].record_bytes += need.table.record_bytes;
    for (const auto& [prefix, bytes] : need.of_jobs) {
      auto job = std::ranges::find(sum.jobs, prefix, &wire::JobRoom::prefix);
      if (job == sum.jobs.end()) job = sum.jobs.insert(job, {std::string(prefix)});
      job->bytes += bytes;
    }
  };
  const Lock lock(mutex_);
  for (PartitionId id = 0; id < routes.partition_count(); ++id) {
    const std::vector<Copy>& chain = routes.partition(id).chain;
    for (const Copy& copy : chain) include(needs_[id].on_each_copy, id, copy);
    if (!chain.empty()) include(needs_[id].on_the_head, id, chain[0]);
  }
  // The budget has found that they fit, if need be without the load's mark and its seals.
  for (size_t member = 0; member < all.size() && !blank.has_begun; ++member) {
    all[member].needed.merge(census_.rooms[member].sure, std::ranges::min);
    all[member].freed = census_.rooms[member].removable;
  }
  return all;
}

Result<> PromisedRoom::ask(client::Call& call, const client::Routes& routes) const {
  const std::vector<wire::PromiseRoom> all = requests(routes);
  client::Questions<wire::PromiseRoom> questions(call);
  for (size_t member = 0; member < all.size(); ++member) {
    if (routes.map.members[member].up)
      questions.add(*routes.endpoints[member], all[member], kSilenceOverRoom);
  }
  for (const auto& answer : questions.ask()) LH_TRY(answer);
  return {};
}

Result<> PromisedRoom::obtain(Census census,
                              std::initializer_list<std::span<const Entry>> entries) {
  const std::shared_ptr<const client::Routes> routes = census.routes;
  {
    const Lock lock(mutex_);
    needs_.assign(kAllPartitions, {});
    census_ = std::move(census);
    for (const std::span<const Entry> some : entries) {
      for (const Entry& entry : some) add(entry, 1);
    }
  }
  client::Call call(core_);
  LH_TRY(ask(call, *routes));
  obtained_ = true;
  return {};
}

// A node that fails is passed over.
void PromisedRoom::renew_with(client::PrefixLock& lock) {
  while (!rpc::Task::current()->interrupted() && lock.renew()) {
    client::Call call = client::Call::in_background(core_, kTimeToRenewRoom);
    if (obtained_) std::ignore = ask(call, *core_.router.current());
    rpc::sleep(client::PrefixLock::kRenewEvery);
  }
}

void PromisedRoom::note_stored(std::span<const Entry* const> entries) {
  const Lock lock(mutex_);
  for (const Entry* entry : entries) {
    if (!is_evictable(*entry)) add(*entry, -1);
  }
}

}  // namespace leasehold::save
