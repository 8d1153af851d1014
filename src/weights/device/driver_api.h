// The calls of libcuda.so.1 that Device makes. Each gives 0, or the number of an error.
#pragma once

#include <cstddef>
#include <cstdint>

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
int cuInit(unsigned flags);
int cuGetErrorString(int error, const char** text);
int cuDeviceGet(int* device, int ordinal);
int cuDevicePrimaryCtxRetain(void** context, int device);
int cuCtxPushCurrent_v2(void* context);
int cuCtxPopCurrent_v2(void** context);
int cuThreadExchangeStreamCaptureMode(int* mode);
int cuMemHostAlloc(void** memory, size_t size, unsigned flags);
int cuMemcpyHtoDAsync_v2(uint64_t to, const void* from, size_t size, uint64_t stream);
int cuMemcpyDtoHAsync_v2(void* to, uint64_t from, size_t size, uint64_t stream);
int cuEventCreate(void** event, unsigned flags);
int cuEventRecord(void* event, uint64_t stream);
int cuEventSynchronize(void* event);
int cuEventDestroy_v2(void* event);
}
// NOLINTEND(readability-identifier-naming)
