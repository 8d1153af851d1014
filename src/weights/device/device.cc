#include "weights/device/device.h"

#include <dlfcn.h>

#include "base/error.h"
#include "weights/device/driver_api.h"

namespace leasehold::weights {

#define LH_DRIVER_CALL(member, name) \
  decltype(&(name)) const member = reinterpret_cast<decltype(&(name))>(find(#name))

struct Driver {
  void* find(const char* name) {
    void* const function = library != nullptr ? dlsym(library, name) : nullptr;
    is_whole &= function != nullptr;
    return function;
  }

  Result<> check(int error) const {
    if (error == 0) return {};
    const char* text = nullptr;
    describe(error, &text);
    return fail(Errc::kUnavailable, "CUDA error {}: {}", error, text != nullptr ? text : "unknown");
  }

  void* const library = dlopen("libcuda.so.1", RTLD_NOW);
  bool is_whole = true;
  LH_DRIVER_CALL(init, cuInit);
  LH_DRIVER_CALL(describe, cuGetErrorString);
  LH_DRIVER_CALL(get_device, cuDeviceGet);
  LH_DRIVER_CALL(retain_context, cuDevicePrimaryCtxRetain);
  LH_DRIVER_CALL(push_context, cuCtxPushCurrent_v2);
  LH_DRIVER_CALL(pop_context, cuCtxPopCurrent_v2);
  LH_DRIVER_CALL(exchange_capture_mode, cuThreadExchangeStreamCaptureMode);
  LH_DRIVER_CALL(allocate_pinned, cuMemHostAlloc);
  LH_DRIVER_CALL(copy_to_device, cuMemcpyHtoDAsync_v2);
  LH_DRIVER_CALL(copy_to_host, cuMemcpyDtoHAsync_v2);
  LH_DRIVER_CALL(create_event, cuEventCreate);
  LH_DRIVER_CALL(record_event, cuEventRecord);
  LH_DRIVER_CALL(await_event, cuEventSynchronize);
  LH_DRIVER_CALL(destroy_event, cuEventDestroy_v2);
};

#undef LH_DRIVER_CALL

namespace {

constexpr unsigned kForEveryContext = 1;
constexpr unsigned kWithoutTiming = 2;
constexpr int kRelaxedCapture = 2;
constexpr uint64_t kLegacyStream = 1;
constexpr uint64_t kPerThreadStream = 2;

}  // namespace

Result<Device> Device::open(int ordinal, uint64_t stream) {
  static const Driver driver;
  if (!driver.is_whole) return Error{Errc::kInvalidArgument, "libcuda.so.1 cannot be loaded"};
  int device = 0;
  void* context = nullptr;
  LH_TRY(driver.check(driver.init(0)));
  LH_TRY(driver.check(driver.get_device(&device, ordinal)));
  LH_TRY(driver.check(driver.retain_context(&context, device)));
  // Each thread has its own stream under that handle. The legacy one is in order with them all.
  return Device(driver, context, stream == kPerThreadStream ? kLegacyStream : stream);
}

// The context and the capture mode belong to a thread, and the caller's must stay as they were. In
// the default mode, a wait or an allocation would break another thread's capture of a graph.
template <typename Function, typename... Arguments>
Result<> Device::call(Function function, Arguments... arguments) const {
  LH_TRY(driver_->check(driver_->push_context(context_)));
  int mode = kRelaxedCapture;
  driver_->exchange_capture_mode(&mode);
  const int error = function(arguments...);
  driver_->exchange_capture_mode(&mode);
  void* popped = nullptr;
  driver_->pop_context(&popped);
  return driver_->check(error);
}

Result<MutableBytes> Device::allocate_pinned(uint64_t size) const {
  void* memory = nullptr;
  LH_TRY(call(driver_->allocate_pinned, &memory, size, kForEveryContext));
  return MutableBytes(static_cast<std::byte*>(memory), size);
}

Result<> Device::copy(uint64_t to, Bytes from) const {
  return call(driver_->copy_to_device, to, from.data(), from.size(), stream_);
}

Result<> Device::copy(MutableBytes to, uint64_t from) const {
  return call(driver_->copy_to_host, to.data(), from, to.size(), stream_);
}

Result<Device::Event> Device::record() const {
  void* handle = nullptr;
  LH_TRY(call(driver_->create_event, &handle, kWithoutTiming));
  Event event(handle, driver_->destroy_event);
  LH_TRY(call(driver_->record_event, handle, stream_));
  return event;
}

Result<> Device::wait(const Event& event) const { return call(driver_->await_event, event.get()); }

}  // namespace leasehold::weights
