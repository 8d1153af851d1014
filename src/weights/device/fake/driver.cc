// Stands in for libcuda.so.1. A device's memory is host memory, and its work happens only when
// something waits for it, so a missing wait gives wrong bytes every time. As in CUDA, a stream is
// in order, streams know nothing of each other, and each thread has its own current context.
// Handle 2 is another stream in each thread, and work on handle 1 comes after all of those.
#include <algorithm>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "weights/device/driver_api.h"

namespace {

constexpr int kRefused = 1;
constexpr int kRelaxedCapture = 2;
constexpr uint64_t kLegacyStream = 1;
constexpr uint64_t kPerThreadStream = 2;
constexpr uint64_t kFirstOfAThread = 1 << 20;

struct Copy {
  void* to;
  const void* from;
  size_t size;
};

struct Stream {
  std::deque<Copy> waiting;
  uint64_t done = 0;

  uint64_t queued() const { return done + waiting.size(); }
  void run_until(uint64_t count) {
    for (; done < count; ++done, waiting.pop_front())
      std::memcpy(waiting.front().to, waiting.front().from, waiting.front().size);
  }
};

struct Event {
  uint64_t stream = 0;
  uint64_t after = 0;  // That many of its copies.
};

struct State {
  std::mutex mutex;
  std::map<uint64_t, Stream> streams;
  std::deque<std::vector<std::byte>> pinned;
  uint64_t threads = 0;
  bool is_capturing = false;
};

State& state() {
  static auto* const only = new State;
  return *only;
}

thread_local int contexts_pushed = 0;
thread_local int capture_mode = 0;

bool breaks_capture() { return state().is_capturing && capture_mode != kRelaxedCapture; }

uint64_t resolve(uint64_t handle) {
  thread_local const uint64_t own = kFirstOfAThread + state().threads++;
  for (auto& [number, stream] : state().streams) {
    if (handle == kLegacyStream && number >= kFirstOfAThread) stream.run_until(stream.queued());
  }
  return handle == kPerThreadStream ? own : handle;
}

void* pointer(uint64_t address) {
  return reinterpret_cast<void*>(address);  // NOLINT(performance-no-int-to-ptr)
}

int enqueue(uint64_t stream, Copy copy, const void* host) {
  const std::lock_guard lock(state().mutex);
  const auto* begin = static_cast<const std::byte*>(host);
  for (const std::vector<std::byte>& memory : state().pinned) {
    if (contexts_pushed == 0 || begin < memory.data() ||
        begin + copy.size > memory.data() + memory.size())
      continue;
    state().streams[resolve(stream)].waiting.push_back(copy);
    return 0;
  }
  return kRefused;
}

}  // namespace

extern "C" {

// For a test to queue, in the place of a kernel.
void fake_kernel(uint64_t to, uint64_t from, size_t size, uint64_t stream) {
  const std::lock_guard lock(state().mutex);
  state().streams[resolve(stream)].waiting.push_back({pointer(to), pointer(from), size});
}

// As if some other thread began or ended the capture of a graph, in the default mode.
void fake_capture(bool is_capturing) {
  const std::lock_guard lock(state().mutex);
  state().is_capturing = is_capturing;
}

int cuThreadExchangeStreamCaptureMode(int* mode) {
  std::swap(*mode, capture_mode);
  return 0;
}

int cuInit(unsigned /*flags*/) { return 0; }

int cuGetErrorString(int /*error*/, const char** text) {
  *text = "no such device, no current context, or memory that is not pinned";
  return 0;
}

int cuDeviceGet(int* device, int ordinal) {
  *device = ordinal;
  return ordinal == 0 ? 0 : kRefused;
}

int cuDevicePrimaryCtxRetain(void** context, int /*device*/) {
  *context = &state();
  return 0;
}

int cuCtxPushCurrent_v2(void* /*context*/) {
  ++contexts_pushed;
  return 0;
}

int cuCtxPopCurrent_v2(void** /*context*/) {
  --contexts_pushed;
  return 0;
}

int cuMemHostAlloc(void** memory, size_t size, unsigned /*flags*/) {
  if (contexts_pushed == 0) return kRefused;
  const std::lock_guard lock(state().mutex);
  if (breaks_capture()) return kRefused;
  *memory = state().pinned.emplace_back(size).data();
  return 0;
}

int cuMemcpyHtoDAsync_v2(uint64_t to, const void* from, size_t size, uint64_t stream) {
  return enqueue(stream, {pointer(to), from, size}, from);
}

int cuMemcpyDtoHAsync_v2(void* to, uint64_t from, size_t size, uint64_t stream) {
  return enqueue(stream, {to, pointer(from), size}, to);
}

int cuEventCreate(void** event, unsigned /*flags*/) {
  if (contexts_pushed == 0) return kRefused;
  *event = new Event;
  return 0;
}

int cuEventRecord(void* event, uint64_t stream) {
  const std::lock_guard lock(state().mutex);
  stream = resolve(stream);
  *static_cast<Event*>(event) = {stream, state().streams[stream].queued()};
  return 0;
}

int cuEventSynchronize(void* event) {
  const std::lock_guard lock(state().mutex);
  const auto [stream, after] = *static_cast<Event*>(event);
  if (breaks_capture()) return kRefused;
  state().streams[stream].run_until(after);
  return 0;
}

int cuEventDestroy_v2(void* event) {
  delete static_cast<Event*>(event);
  return 0;
}
}
