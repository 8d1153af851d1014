// Moves a set's bytes to or from a GPU through a ring of pinned slots, whatever the set's size.
//
// A slot is reused only once its copies are done, and all are done when a call returns, even if it
// fails. Bytes are verified in their slot, before they reach the GPU.
#pragma once

#include "base/units.h"
#include "leasehold/weights.h"
#include "weights/device/device.h"

namespace leasehold::weights {

inline constexpr uint64_t kRingBytes = 128 * kMiB;
inline constexpr uint64_t kMostDeviceRange = 8 * kMiB;

// As Writer::write.
Result<> write_from_device(Writer& writer, const Device& device,
                           std::span<const DeviceBytes> parts);

// As Snapshot::read, on several of the client's threads. No range may exceed kMostDeviceRange.
Result<> read_to_device(const Client& client, const Snapshot& snapshot, const Device& device,
                        std::span<const DeviceBytes> buffers, size_t first);

}  // namespace leasehold::weights
