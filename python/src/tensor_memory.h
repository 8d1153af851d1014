// The bytes of a PyTorch tensor, which has no buffer protocol to keep them in place.
//
// Tensor.numpy() would leave the storage unresizable for good, and FSDP frees by resizing. So it is
// unresizable only while a call uses it. The GIL guards all of this.
#pragma once

#include <nanobind/nanobind.h>

#include <memory>
#include <optional>

#include "leasehold/types.h"

namespace leasehold::python {

class StoragePin;

// Null unless `buffer` is a NumPy array or a memoryview that points into a _TensorMemory. Raises
// InvalidArgument if the storage has been resized since that was made.
std::shared_ptr<StoragePin> pin_storage_under(nanobind::handle buffer);
// The same pin, for a call that writes. Until this one goes, a move to shared memory is refused,
// since it would leave the call's bytes behind. Raises InvalidArgument if one is under way.
std::shared_ptr<StoragePin> for_writing(std::shared_ptr<StoragePin> pin);

// Empty unless it is a _TensorMemory itself. They must be pinned before they are used.
std::optional<MutableBytes> bytes_of_tensor_memory(nanobind::handle object);

void bind_tensor_memory(nanobind::module_& module);

}  // namespace leasehold::python
