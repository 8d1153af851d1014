#include "store/store.h"

#include <algorithm>
#include <thread>

#include "base/error.h"

namespace leasehold::store {
namespace {

// Runs `work` for each shard number.
void for_each_shard(unsigned threads, const std::function<void(uint32_t)>& work) {
  std::atomic<uint32_t> next{0};
  const auto run = [&] {
    for (uint32_t shard = 0; (shard = next++) < kShards;) work(shard);
  };
  std::vector<std::jthread> others(std::clamp(threads, 1U, kShards) - 1);
  for (std::jthread& thread : others) thread = std::jthread(run);
  run();
}

}  // namespace

Store::Store(segment::Memory& memory, const Clock& clock, Options options)
    : memory_(memory),
      base_(memory.base()),
      options_(std::move(options)),
      state_(*memory.at<NodeState>(segment::kStateOffset)),
      partition_states_(partition_states_in(memory)),
      clock_(clock, state_, options_.running_clock),
      bounds_{memory.geometry().arena_offset(), memory.geometry().memory},
      arena_(bounds_),
      turnover_(bounds_.length) {
  options_.newcomers = &newcomers_;
  options_.commons = &accounts_.commons();
  for (uint32_t number = 0; number < kShards; ++number) {
    shards_[number] = std::make_unique<Shard>(memory, number, arena_, clock_, options_);
  }
}

Result<std::unique_ptr<Store>> Store::open(segment::Memory& memory, const Clock& clock,
                                           Options options, unsigned threads) {
  NodeState& state = *memory.at<NodeState>(segment::kStateOffset);
  const bool zeros_pass = state.zeros_pass_its_checks();
  LH_TRY(state.verify());
  if (zeros_pass) state.has_checks.set(Check::sum(1));  // So that a start that fails hides nothing.
  LH_TRY(open_single_state(memory));
  auto store = std::make_unique<Store>(memory, clock, std::move(options));
  LH_TRY(store->recover(threads));
  if (zeros_pass) {
    store->check_blank_partitions();
    LH_TRY(state.verify());
  }
  return store;
}

// An earlier release's unused partition is zeros, so only its entries show that it was not unused.
void Store::check_blank_partitions() {
  for (PartitionId id = 0; id < kPartitions; ++id) {
    if (!state_.partitions[id].is_blank() || Guard(*this).lock(shard_of(id)).empty(id)) continue;
    state_.set_damaged(shard_of(id), true);
  }
}

bool Store::has_single_entries() {
  for (PartitionId id = kPartitions; id < kAllPartitions; ++id) {
    if (!Guard(*this).lock(shard_of(id)).empty(id)) return true;
  }
  return false;
}

Result<> Store::recover(unsigned threads) {
  if (state_.hashing > Hashing::kByGroup)
    return fail(Errc::kInvalidArgument, "its keys are hashed in a way that this version lacks");
  const Duration longest =
      std::clamp<Duration>(Duration(state_.longest_span), options_.timing.span(), 24h * 365);
  state_.longest_span = longest.count();
  const auto by_offset = [](const Extent& a, const Extent& b) { return a.offset < b.offset; };
  std::array<std::vector<Extent>, kShards> used;
  std::array<Result<>, kShards> results;
  for_each_shard(threads, [&](uint32_t number) {
    results[number] = Guard(*this).lock(number).recover(longest, used[number]);
    std::sort(used[number].begin(), used[number].end(), by_offset);
  });
  for (const Result<>& result : results) LH_TRY(result);
  for (uint32_t step = 1; step < kShards; step *= 2) {
    for_each_shard(threads, [&](uint32_t number) {
      if (number % (2 * step) != 0) return;
      const auto left = std::exchange(used[number], {});
      const auto right = std::exchange(used[number + step], {});
      used[number].resize(left.size() + right.size());
      std::merge(left.begin(), left.end(), right.begin(), right.end(), used[number].begin(),
                 by_offset);
    });
  }
  uint64_t end = bounds_.offset;
  for (const Extent& extent : used[0]) {
    if (extent.offset < end) return fail(Errc::kInvalidArgument, "two objects share bytes");
    arena_.free({end, extent.offset - end});
    end = extent.offset + extent.length;
  }
  arena_.free({end, bounds_.offset + bounds_.length - end});

  // Until the map says otherwise, any partition may need the tombstone of a value whose ttl ends.
  for_each_shard(threads, [&](uint32_t number) {
    Guard guard(*this);
    Shard& shard = guard.lock(number);
    for (uint32_t partition = number; partition < kAllPartitions; partition += kShards) {
      shard.keep_tombstones(partition, state_.cluster != 0);
    }
    shard.file_recovered();
    if (state_.is_damaged(number)) ++shard.counters()[kDamagedValues];
  });
  return {};
}

// The shards take turns, and each rings its leases' timers first. What is left after a tick's time
// waits for the next call, since the caller has other work.
void Store::expire() {
  clock_.note_steps();
  arena_.sort_in_some();
  const Time began = clock_.now();
  std::bitset<kShards> due = ~std::bitset<kShards>();
  do {
    for (uint32_t number = 0; number < kShards; ++number) {
      if (due[number]) due[number] = Guard(*this).lock(number).expire();
    }
  } while (due.any() && std::chrono::abs(clock_.now() - began) < options_.tick());
}

void Store::keep_room_for_pages() {
  for (uint32_t number = 0; number < kShards; ++number)
    Guard(*this).lock(number).table_.keep_room_for_pages();
}

bool Store::follows_an_upgrade() const {
  const segment::Header& header = *memory_.at<segment::Header>(0);
  return header.boots_in_format_1 != 0 && header.boots == header.boots_in_format_1 + 1;
}

bool Store::had_grouped_keys() const {
  return std::any_of(shards_.begin(), shards_.end(),
                     [](const auto& shard) { return shard->had_grouped_key_.load(); });
}

bool Store::hash_by(Hashing hashing) {
  if (hashing == hashing_) return true;
  if (had_grouped_keys()) return false;
  state_.set_keys_of(state_.cluster, hashing);
  hashing_ = hashing;
  for (const auto& shard : shards_) shard->hashing_ = hashing;
  return true;
}

Usage Store::usage() const {
  std::array<uint64_t, kPlaces - 1> bytes{};
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    for (size_t place = 0; place < bytes.size(); ++place)
      bytes[place] += occupancy(shard).bytes[place];
  }
  const auto in = [&](Place place) { return bytes[static_cast<size_t>(place)]; };
  Usage usage{.free = arena_.free_bytes(),
              .evictable = in(Place::kUnread) + in(Place::kRead),
              .unread = in(Place::kUnread),
              .leased = in(Place::kLeased),
              .kept = in(Place::kKept)};
  for (const auto& shard : shards_) {
    usage.until_removed += shard->until_removed();
    usage.counted += shard->counted_bytes();
  }
  usage.writing =
      capacity() - std::min(capacity(), usage.free + usage.evictable + usage.leased + usage.kept);
  return usage;
}

uint64_t Store::vacancy(const Account* owner) const {
  const Usage now = usage();
  return std::min(now.free + now.evictable, owner != nullptr ? owner->open() : UINT64_MAX);
}

Counters Store::counters() {
  Counters total{};
  for (uint32_t number = 0; number < kShards; ++number) {
    const Counters counters = Guard(*this).lock(number).snapshot();
    for (size_t i = 0; i < total.size(); ++i) total[i] += counters[i];
  }
  return total;
}

}  // namespace leasehold::store
