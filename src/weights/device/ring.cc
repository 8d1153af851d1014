#include "weights/device/ring.h"

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>

#include "base/error.h"
#include "client/core/helpers.h"
#include "client/internals.h"

namespace leasehold::weights {
namespace {

static_assert(client::kCopiers * 2 * kMostDeviceRange <= kRingBytes);

// Pinning takes longer than many transfers, so rings are kept: one for each transfer at a time.
class Rings {
 public:
  Result<MutableBytes> take(const Device& device) {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) return device.allocate_pinned(kRingBytes);
    const MutableBytes ring = idle_.back();
    idle_.pop_back();
    return ring;
  }
  void give_back(MutableBytes ring) {
    const std::lock_guard lock(mutex_);
    idle_.push_back(ring);
  }

 private:
  std::mutex mutex_;
  std::vector<MutableBytes> idle_;
};

// A ring whose copies cannot be awaited is never used again.
Result<> with_ring(const Device& device, absl::FunctionRef<Result<>(MutableBytes)> transfer) {
  static Rings* const rings = new Rings;
  const Result<MutableBytes> ring = rings->take(device);
  LH_TRY(ring);
  Result<> result = transfer(*ring);
  const Result<Device::Event> last = device.record();
  LH_TRY(last);
  LH_TRY(device.wait(*last));
  rings->give_back(*ring);
  return result;
}

class Slot {
 public:
  Slot(const Device& device, MutableBytes memory) : device_(&device), memory_(memory) {}

  // Once the last copies are done.
  Result<MutableBytes> memory() const {
    if (copied_) LH_TRY(device_->wait(*copied_));
    return memory_;
  }

  Result<> note_copies() {
    Result<Device::Event> event = device_->record();
    LH_TRY(event);
    copied_ = *std::move(event);
    return {};
  }

 private:
  const Device* device_;
  MutableBytes memory_;
  std::optional<Device::Event> copied_;
};

// The host works on one while the GPU works on the other.
using SlotPair = std::array<Slot, 2>;

SlotPair halves(const Device& device, MutableBytes memory) {
  return {Slot(device, memory.first(memory.size() / 2)),
          Slot(device, memory.last(memory.size() / 2))};
}

// Takes some parts end to end, a slot at a time.
class Gatherer {
 public:
  Gatherer(const Device& device, std::span<const DeviceBytes> parts)
      : device_(device), parts_(parts) {}

  // Gives how many bytes are on their way into the slot.
  Result<uint64_t> begin_next(Slot& slot) {
    const Result<MutableBytes> memory = slot.memory();
    LH_TRY(memory);
    uint64_t filled = 0;
    while (!parts_.empty() && filled < memory->size()) {
      const uint64_t size = std::min(parts_[0].size - taken_, memory->size() - filled);
      if (size > 0) LH_TRY(device_.copy(memory->subspan(filled, size), parts_[0].address + taken_));
      filled += size;
      taken_ += size;
      if (taken_ < parts_[0].size) break;
      parts_ = parts_.subspan(1);
      taken_ = 0;
    }
    LH_TRY(slot.note_copies());
    return filled;
  }

 private:
  const Device& device_;
  std::span<const DeviceBytes> parts_;
  uint64_t taken_ = 0;  // Of the first part.
};

// Neighbouring ranges that fit in one slot together.
struct Load {
  size_t first = 0;
  std::span<const DeviceBytes> buffers;
};

Result<std::vector<Load>> loads_of(std::span<const DeviceBytes> buffers, size_t first) {
  std::vector<Load> loads;
  while (!buffers.empty()) {
    size_t count = 0;
    for (uint64_t room = kMostDeviceRange; count < buffers.size() && buffers[count].size <= room;)
      room -= buffers[count++].size;
    if (count == 0) return fail(Errc::kInvalidArgument, "range {} is too large for a slot", first);
    loads.push_back({first, buffers.first(count)});
    buffers = buffers.subspan(count);
    first += count;
  }
  return loads;
}

Result<> read_load(const Snapshot& snapshot, const Device& device, const Load& load, Slot& slot) {
  Result<MutableBytes> rest = slot.memory();
  LH_TRY(rest);
  std::vector<MutableBytes> staged;
  for (const DeviceBytes& buffer : load.buffers) {
    staged.push_back(rest->first(buffer.size));
    *rest = rest->subspan(buffer.size);
  }
  if (snapshot.patches()) {
    LH_TRY(Gatherer(device, load.buffers).begin_next(slot));
    LH_TRY(slot.memory());
  }
  LH_TRY(snapshot.read(staged, load.first));
  for (size_t i = 0; i < staged.size(); ++i) {
    if (!staged[i].empty()) LH_TRY(device.copy(load.buffers[i].address, staged[i]));
  }
  return slot.note_copies();
}

}  // namespace

Result<> write_from_device(Writer& writer, const Device& device,
                           std::span<const DeviceBytes> parts) {
  return with_ring(device, [&](MutableBytes ring) -> Result<> {
    SlotPair slots = halves(device, ring);
    Gatherer gatherer(device, parts);
    Result<uint64_t> coming = gatherer.begin_next(slots[0]);
    while (coming.ok() && *coming > 0) {
      const uint64_t size = *std::exchange(coming, gatherer.begin_next(slots[1]));
      const Result<MutableBytes> memory = slots[0].memory();
      LH_TRY(memory);
      LH_TRY(writer.write({{memory->first(size)}}));
      std::swap(slots[0], slots[1]);
    }
    LH_TRY(coming);
    return {};
  });
}

Result<> read_to_device(const Client& client, const Snapshot& snapshot, const Device& device,
                        std::span<const DeviceBytes> buffers, size_t first) {
  const Result<std::vector<Load>> loads = loads_of(buffers, first);
  LH_TRY(loads);
  return with_ring(device, [&](MutableBytes ring) -> Result<> {
    const size_t threads = std::min(loads->size(), client::kCopiers);
    std::vector<Result<>> results(threads);
    std::atomic<size_t> begun = 0;
    std::atomic<size_t> next = 0;
    const auto work = [&](client::Call& /*own*/) {
      const size_t own = begun++;
      SlotPair slots =
          halves(device, ring.subspan(own * 2 * kMostDeviceRange, 2 * kMostDeviceRange));
      for (size_t i = 0; (i = next++) < loads->size(); std::swap(slots[0], slots[1])) {
        results[own] = read_load(snapshot, device, (*loads)[i], slots[0]);
        if (!results[own].ok() || rpc::is_cancelled()) next = loads->size();
      }
      return false;
    };
    client::Call call(*client::Internals::core(client));
    LH_TRY(client::run_helpers(call, threads, work, threads));
    for (const Result<>& result : results) LH_TRY(result);
    return {};
  });
}

}  // namespace leasehold::weights
