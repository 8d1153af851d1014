#include "tensor_memory.h"

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "errors.h"
#include "leasehold/types.h"

namespace leasehold::python {
namespace {

// By storage. It is never destroyed, since it must outlive the interpreter.
auto& pins = *new absl::flat_hash_map<PyObject*, std::weak_ptr<StoragePin>>;

// Each method of a storage that is called here is native, and keeps the GIL.
Extent extent_of(nb::handle storage) {
  return {nb::cast<uint64_t>(storage.attr("data_ptr")()),
          nb::cast<uint64_t>(storage.attr("nbytes")())};
}

bool lies_at(nb::handle storage, Extent extent) {
  const Extent now = extent_of(storage);
  return now.offset == extent.offset && now.length == extent.length;
}

bool is_resizable(nb::handle storage) { return nb::cast<bool>(storage.attr("resizable")()); }

[[noreturn]] void raise_resized() {
  raise({Errc::kInvalidArgument, "the buffer points into a tensor that has since been resized"});
}

// Shows NumPy the bytes of a contiguous tensor on the CPU.
struct TensorMemory {
  TensorMemory(nb::handle storage, uint64_t address, uint64_t size)
      : storage(nb::borrow(storage)), whole(extent_of(storage)), own{address, size} {
    if (address < whole.offset || address + size > whole.offset + whole.length) raise_resized();
  }

  nb::dict array_interface() const {
    nb::dict interface;
    interface["version"] = 3;
    interface["typestr"] = "|u1";
    interface["shape"] = nb::make_tuple(own.length);
    interface["data"] = nb::make_tuple(own.offset, false);
    return interface;
  }

  nb::object storage;  // The tensor may be given another.
  Extent whole;
  Extent own;
};

nb::object owner_of(nb::handle buffer) {
  nb::object owner = nb::borrow(buffer);
  for (;;) {
    if (PyMemoryView_Check(owner.ptr())) {
      owner = owner.attr("obj");
    } else if (std::string_view(Py_TYPE(owner.ptr())->tp_name) == "numpy.ndarray") {
      owner = owner.attr("base");
    } else {
      return owner;
    }
  }
}

// Shared memory is known by its owner, and would be taken for private while it is pinned.
bool can_be_pinned(nb::handle storage) {
  return nb::hasattr(storage, "_swap_data_ptr_") && is_resizable(storage) &&
         !nb::cast<bool>(storage.attr("is_shared")());
}

}  // namespace

// The storage changes places with one that points at the same bytes, but neither owns them nor can
// be resized.
class StoragePin {
 public:
  StoragePin(nb::handle storage, Extent extent)
      : storage_(nb::borrow(storage)),
        extent_(extent),
        owner_(nb::borrow(PyDict_GetItemString(PyImport_GetModuleDict(), "torch._C"))
                   .attr("_construct_storage_from_data_pointer")(
                       extent.offset, storage.attr("device"), extent.length)) {
    storage_.attr("_swap_data_ptr_")(owner_);
  }
  StoragePin(const StoragePin&) = delete;
  StoragePin& operator=(const StoragePin&) = delete;

  // share_memory_() may have given the storage other bytes meanwhile.
  ~StoragePin() {
    const nb::error_scope being_raised;
    try {
      if (lies_at(storage_, extent_) && !is_resizable(storage_))
        storage_.attr("_swap_data_ptr_")(owner_);
    } catch (const std::exception&) {
      owner_.release();  // The storage still points into it.
    }
    pins.erase(storage_.ptr());
  }

 private:
  nb::object storage_;
  Extent extent_;
  nb::object owner_;
};

std::shared_ptr<StoragePin> pin_storage_under(nb::handle buffer) {
  if (PyBytes_CheckExact(buffer.ptr())) return nullptr;
  const nb::object owner = owner_of(buffer);
  if (!nb::isinstance<TensorMemory>(owner)) return nullptr;
  const TensorMemory& memory = *nb::inst_ptr<TensorMemory>(owner);
  if (!lies_at(memory.storage, memory.whole)) raise_resized();
  if (const auto found = pins.find(memory.storage.ptr()); found != pins.end())
    return found->second.lock();
  if (!can_be_pinned(memory.storage)) return nullptr;
  auto pin = std::make_shared<StoragePin>(memory.storage, memory.whole);
  pins[memory.storage.ptr()] = pin;
  return pin;
}

void bind_tensor_memory(nb::module_& module) {
  nb::class_<TensorMemory>(module, "_TensorMemory")
      .def(nb::init<nb::handle, uint64_t, uint64_t>())
      .def_prop_ro("__array_interface__", &TensorMemory::array_interface);
}

}  // namespace leasehold::python
