#include "cluster/prefix_room.h"

#include "base/prefixed.h"

namespace leasehold::cluster {
namespace {

constexpr size_t kMeasuredInAPage = 1024;
constexpr size_t kMeasuredUnderALock = 256;

int64_t sum_of(const store::Account& account, std::atomic<uint64_t> store::Account::Part::*field) {
  return static_cast<int64_t>(account.sum(field));
}

// An account has only the objects' costs, so the bytes may be too many.
void add_evictable(store::Store& store, const store::Account& account, wire::Space& to) {
  to.bytes += sum_of(account, &store::Account::Part::evictable);
  for (uint32_t shard = 0; shard < store::kShards; ++shard) {
    if (account.parts[shard].evictable == 0) continue;
    const store::TableRoom evictable = store::Guard(store).lock(shard).evictable(account);
    to.shards[shard].slots += evictable.slots;
    to.shards[shard].record_bytes += evictable.record_bytes;
  }
}

// False while it is still counting the objects of a job that the prefix overlaps.
bool measure_node(Engine& engine, std::string_view prefix, wire::Footprint& page) {
  using Part = store::Account::Part;
  store::Store& store = engine.replica.store();
  const store::Usage usage = store.usage();
  page.lease_span = store.options().timing.span();
  page.open.bytes = static_cast<int64_t>(store.vacancy());
  page.leased.bytes = static_cast<int64_t>(usage.leased + usage.writing);
  for (uint32_t number = 0; number < store::kShards; ++number) {
    store::Guard guard(store);
    const store::Shard& shard = guard.lock(number);
    const auto [slots, record_bytes] = shard.vacancy();
    page.open.shards.push_back({slots, record_bytes});
    page.memory = shard.table().geometry().memory;
    page.slots = shard.table().geometry().slots;
    page.heap_bytes = shard.table().geometry().heap_bytes;
  }
  page.removable.shards.resize(store::kShards);
  page.sheltered = page.removable;
  const std::shared_ptr<const JobTable> jobs = engine.jobs.current();
  for (const JobRecord& job : jobs->records) {
    const store::Account& account = jobs->account_of(job);
    if (overlap(prefix, job.prefix)) {
      if (store.is_counting(account)) return false;
      const auto unused = static_cast<int64_t>(account.share - account.used - account.promised);
      page.open.jobs.push_back({job.prefix, unused + sum_of(account, &Part::evictable)});
      page.leased.jobs.push_back({job.prefix, sum_of(account, &Part::leased)});
      page.removable.jobs.push_back({job.prefix});
    } else if (!account.overcommitted) {
      add_evictable(store, account, page.sheltered);
    }
  }
  page.sheltered.bytes = std::min(page.sheltered.bytes, static_cast<int64_t>(usage.evictable));
  page.held = page.removable;
  return true;
}

void add_object(const Locked& at, store::Object object, int64_t times, wire::Space& to) {
  to.bytes += times * static_cast<int64_t>(store::footprint(object.size()));
  wire::TableRoom& shard = to.shards[at.shard.number()];
  shard.slots += times;
  shard.record_bytes += times * static_cast<int64_t>(object.record_size());
  const wire::JobRoom* job = job_of(to.jobs, object.key());
  if (job == nullptr) return;
  const store::Prices& prices = at.replica.store().prices();
  const uint16_t slots = prices.slots(object.key(), object.counted() ? object.terms().reads : 0);
  to.jobs[job - to.jobs.data()].bytes +=
      times * static_cast<int64_t>(prices.cost(object.size(), slots));
}

void measure_object(const Locked& at, store::Object object, wire::Footprint& page) {
  const std::string_view key = object.key();
  if (is_receipt(object) && !wire::is_seal(key)) return;  // No removal takes it.
  if (store::is_queue(object.place())) add_object(at, object, -1, page.removable);  // It is open.
  const bool is_held = object.place() == store::Place::kLeased || object.slot().pinned != 0 ||
                       at.shard.snapshots().cover(at.id, position_of(hash_key(key)), object);
  add_object(at, object, 1, is_held ? page.held : page.removable);
  if (!at.role().reads() || !at.shard.readable(object) || at.is_void(object)) return;
  if (is_receipt(object) || (object.counted() && store::Past::of(object).reads_left == 0)) return;
  if (page.key.empty()) page.key = key;
}

}  // namespace

std::optional<wire::Footprint> measure_prefix(Engine& engine, Context& context,
                                              const wire::MeasurePrefix& request) {
  context.guard.unlock();
  wire::Footprint page{request.partition, request.from};
  if (!engine.replica.serving() || !measure_node(engine, request.prefix, page)) return std::nullopt;
  for (size_t seen = 0;
       seen < kMeasuredInAPage && page.partition < engine.replica.partition_count();) {
    const Locked at = engine.replica.lock(context, static_cast<PartitionId>(page.partition));
    std::vector<store::Object> entries;
    // A removal does not reach a copy outside the chain.
    page.from = at.role().in_chain() && page.from < kEndPosition
                    ? at.shard.scan(at.id, request.prefix, page.from, kMeasuredUnderALock, entries)
                    : kEndPosition;
    for (const store::Object entry : entries) {
      if (entry.state() == store::State::kLive && entry.key().starts_with(request.prefix))
        measure_object(at, entry, page);
    }
    context.guard.unlock();
    seen += entries.size();
    if (page.from < kEndPosition) continue;
    ++page.partition;
    page.from = 0;
  }
  if (page.partition >= engine.replica.partition_count()) page.partition = kAllPartitions;
  return page;
}

void evict_copies(Engine& engine, Context& context, const wire::EvictCopies& request) {
  for (const std::string_view text : request.keys) {
    if (!text.starts_with(request.prefix)) continue;
    const Key key(text);
    const Locked at = engine.replica.lock(context, key);
    const store::Object entry = at.find(key);
    if (at.shard.readable(entry) && store::is_queue(entry.place()) && !at.role().is_head())
      at.shard.evict(entry);
  }
  context.guard.unlock();
}

}  // namespace leasehold::cluster
