// Damages the metadata of a store that holds objects of every kind. Recovery must refuse it, or
// give a store that works, gives back every byte, and recovers again.
#include <fuzzer/FuzzedDataProvider.h>

#include "store/test_store.h"

namespace leasehold::store {
namespace {

constexpr segment::Geometry kGeometry{
    .memory = 64 * kKiB, .slots = 256, .heap_bytes = 32 * kKiB, .log_entries = 8};

// All in shard 0, so that a few hundred bytes hold everything worth damaging.
const std::vector<std::string>& keys() {
  static const auto all = [] {
    std::vector<std::string> found;
    for (int i = 0; found.size() < 12; ++i) {
      const std::string key = std::to_string(i);
      if (shard_of(Key(key).partition()) == 0) found.push_back(key);
    }
    return found;
  }();
  return all;
}

void exercise(TestStore& store) {
  for (size_t i = 0; i < 2 * keys().size(); ++i) {
    const std::string& key = keys()[i * 5 % keys().size()];
    const Retention retention{.keep = i % 4 == 1, .reads = i % 5 == 2, .ttl = i % 3 * 20s};
    const std::string value = test_value(i, i * i * 17);
    if (store.put(key, value, retention)) store.read(store.find(key));
    if (i % 4 == 0) store.lease(key);
    if (i % 7 == 0) store.remove(key);
  }
}

void damage(const segment::Memory& memory, FuzzedDataProvider& input) {
  const uint64_t state = segment::kStateOffset;
  const std::array<Extent, 7> parts{
      {{state, offsetof(NodeState, shards) + 2 * sizeof(ShardState)},
       {state + offsetof(NodeState, partitions), sizeof(NodeState::partitions)},
       {kGeometry.log_offset(0), kGeometry.log_entries * segment::kLogEntrySize},
       {kGeometry.slots_offset(0), 16 * sizeof(Slot)},
       {kGeometry.slots_offset(1), 2 * sizeof(Slot)},
       {kGeometry.seals_offset(0), 16 * segment::kSealSize},
       {kGeometry.heap_offset(0), 768}}};
  const Extent part = input.PickValueInArray(parts);
  const auto within = [&] {
    return memory.base() + part.offset + input.ConsumeIntegralInRange<uint64_t>(0, part.length - 1);
  };
  std::byte* target = within();
  const auto size = input.ConsumeIntegralInRange<size_t>(1, sizeof(Slot));
  if (input.ConsumeBool()) {
    std::memmove(target, within(), size);
  } else {
    input.ConsumeData(target, size);
  }
}

void erase_everything(TestStore& store) {
  Guard guard(*store);
  for (PartitionId partition = 0; partition < kPartitions; partition += kShards) {
    Shard& shard = guard.lock(0);
    std::vector<Object> entries;
    for (uint64_t from = 0; from < kEndPosition;) from = shard.scan(partition, from, 64, entries);
    for (const Object entry : entries) shard.erase(entry);
  }
}

void fuzz(FuzzedDataProvider input) {
  TestStore store(std::make_unique<segment::PrivateMemory>(kGeometry), {});
  exercise(store);
  for (int i = 0; i < 8 && input.remaining_bytes() > 0; ++i) damage(store.memory(), input);
  if (!store.restart().ok()) return;
  for (const std::string& key : keys()) store.read(store.find(key));
  exercise(store);
  LH_CHECK(store.restart().ok());
  erase_everything(store);
  store.pass(24h * 366);
  const Usage usage = store->usage();
  LH_CHECK(usage.leased == 0 && usage.writing == 0);
}

}  // namespace
}  // namespace leasehold::store

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  leasehold::store::fuzz({data, size});
  return 0;
}
