// A GPU, as far as a transfer needs it: allocate, copy, record and wait. Every copy is queued on
// the caller's own stream, so it comes after the kernels that the caller has queued.
//
// The driver is loaded at first use, so the build needs no CUDA. Tests load fake/ in its place.
#pragma once

#include <memory>

#include "leasehold/result.h"
#include "leasehold/types.h"

namespace leasehold::weights {

struct DeviceBytes {
  uint64_t address = 0;
  uint64_t size = 0;
};

struct Driver;

// Any thread may call its methods.
class Device {
 public:
  using Event = std::unique_ptr<void, int (*)(void*)>;

  // `stream` is a cudaStream_t of the GPU's primary context, which is the one that PyTorch uses.
  static Result<Device> open(int ordinal, uint64_t stream);

  // Host memory that any GPU can reach. It is never freed.
  Result<MutableBytes> allocate_pinned(uint64_t size) const;
  // These only queue the work. The host's side must be pinned.
  Result<> copy(uint64_t to, Bytes from) const;
  Result<> copy(MutableBytes to, uint64_t from) const;
  // Stands for all that has been queued so far.
  Result<Event> record() const;
  Result<> wait(const Event& event) const;

 private:
  Device(const Driver& driver, void* context, uint64_t stream)
      : driver_(&driver), context_(context), stream_(stream) {}
  template <typename Function, typename... Arguments>
  Result<> call(Function function, Arguments... arguments) const;

  const Driver* driver_;
  void* context_;
  uint64_t stream_;
};

}  // namespace leasehold::weights
