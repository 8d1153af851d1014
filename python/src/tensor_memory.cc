#include "tensor_memory.h"

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <optional>
#include <string_view>

#include "errors.h"
#include "gil.h"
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

nb::handle imported(const char* module) {
  return PyDict_GetItemString(PyImport_GetModuleDict(), module);
}

// It neither owns its bytes nor can be resized.
nb::object storage_over(nb::handle storage) {
  const Extent extent = extent_of(storage);
  return imported("torch._C")
      .attr("_construct_storage_from_data_pointer")(extent.offset, storage.attr("device"),
                                                    extent.length);
}

uint8_t* fields_of(nb::handle storage) {
  return std::bit_cast<uint8_t*>(nb::cast<uintptr_t>(storage.attr("_cdata")));
}

// PyTorch has no call that makes a storage resizable again. Which byte of a c10::StorageImpl says
// so is found by trial, on two storages that nobody else has.
std::optional<size_t> find_resizable_flag() {
  constexpr size_t kFirstFields = 64;
  const nb::object type = imported("torch").attr("UntypedStorage");
  const nb::object resizable = type.attr("__new__")(type, 1);
  const nb::object fixed = storage_over(resizable);
  for (size_t i = 0; i < kFirstFields; ++i) {
    uint8_t& field = fields_of(fixed)[i];
    if (field != 0 || fields_of(resizable)[i] != 1) continue;
    field = 1;
    const bool found = is_resizable(fixed);
    field = 0;
    if (found) return i;
  }
  return std::nullopt;
}

// Null if it is not known.
uint8_t* resizable_flag_of(nb::handle storage) {
  static std::optional<size_t> place;
  if (!place) place = find_resizable_flag();
  return place ? fields_of(storage) + *place : nullptr;
}

// By storage, the locks that PyTorch enters before it moves one to shared memory.
nb::object sharing_locks() {
  return nb::getattr(imported("torch.storage"), "_share_memory_map", nb::dict());
}

// Stands among those locks.
struct BeforeSharing {
  void enter() const;

  nb::object storage;
};

}  // namespace

// PyTorch reads a storage without the GIL, so a pin changes one flag of it and nothing else.
class StoragePin {
 public:
  StoragePin(nb::handle storage, Extent extent)
      : storage_(nb::borrow(storage)),
        extent_(extent),
        id_(storage.attr("_cdata")),
        resizable_(is_resizable(storage) ? resizable_flag_of(storage) : nullptr) {
    if (!nb::cast<bool>(storage.attr("is_shared")())) {
      const nb::object lock = nb::cast(BeforeSharing{storage_});
      locks_ = sharing_locks();
      if (!locks_.attr("setdefault")(id_, lock).is(lock)) keep_bytes();  // It is being moved.
    }
    if (resizable_ != nullptr) *resizable_ = 0;
  }
  StoragePin(const StoragePin&) = delete;
  StoragePin& operator=(const StoragePin&) = delete;

  ~StoragePin() {
    const nb::error_scope being_raised;
    try {
      if (owner_ && lies_at(storage_, extent_)) storage_.attr("_swap_data_ptr_")(owner_);
      leave_locks();
    } catch (const std::exception&) {
      owner_.release();  // The storage may still point into it.
    }
    if (resizable_ != nullptr) *resizable_ = 1;
    pins.erase(storage_.ptr());
  }

  void stay_fixed_if_over(uint64_t address) {
    if (address - extent_.offset < extent_.length) resizable_ = nullptr;
  }

  void add_writer() {
    if (owner_ && lies_at(storage_, extent_))
      raise({Errc::kInvalidArgument, "the buffer is a tensor that is moving to shared memory"});
    ++writers_;
  }
  void drop_writer() { --writers_; }

  void leave_locks() {
    if (locks_ && nb::isinstance<BeforeSharing>(locks_.attr("get")(id_))) nb::del(locks_[id_]);
  }

  // A move to shared memory would free them, resizable or not. So the storage changes places with
  // one that only points at them.
  void keep_bytes() {
    if (owner_ || !lies_at(storage_, extent_)) return;
    if (writers_ > 0 || !nb::hasattr(storage_, "_swap_data_ptr_"))
      throw std::runtime_error("a tensor cannot move to shared memory while a call uses it");
    nb::object other = storage_over(storage_);
    storage_.attr("_swap_data_ptr_")(other);
    owner_ = std::move(other);
  }

 private:
  nb::object storage_;
  Extent extent_;
  nb::object id_;
  uint8_t* resizable_;  // Null unless it is to be resizable again.
  nb::object locks_;
  nb::object owner_;
  size_t writers_ = 0;
};

// It makes the move itself. PyTorch would go on with no lock of its own among those, and a later
// pin could not see that the storage is being moved.
void BeforeSharing::enter() const {
  const auto found = pins.find(storage.ptr());
  const std::shared_ptr<StoragePin> pin = found != pins.end() ? found->second.lock() : nullptr;
  if (pin) {
    pin->keep_bytes();
    pin->leave_locks();
  }
  call_back(storage.attr("share_memory_"));
}

namespace {

PyCFunctionWithKeywords torch_numpy = nullptr;

PyObject* numpy_and_tell_pins(PyObject* tensor, PyObject* args, PyObject* keywords) {
  PyObject* const made = torch_numpy(tensor, args, keywords);
  if (made == nullptr || pins.empty()) return made;
  nb::object array = nb::steal(made);
  try {
    const nb::object interface = nb::getattr(array, "__array_interface__", nb::none());
    uint64_t address = 0;
    if (!interface.is_none() && nb::try_cast(interface["data"][0], address)) {
      for (const auto& [storage, weak] : pins) {
        if (const std::shared_ptr<StoragePin> pin = weak.lock()) pin->stay_fixed_if_over(address);
      }
    }
    return array.release().ptr();
  } catch (nb::python_error& error) {
    error.restore();
    return nullptr;
  }
}

// Tensor.numpy() clears the same flag as a pin, and leaves no other trace. Its method object stays
// the same, since PyTorch's compiler and its subclasses know it by its identity.
void follow_numpy_calls() {
  if (torch_numpy != nullptr) return;
  const nb::object method = imported("torch._C").attr("TensorBase").attr("numpy");
  if (!Py_IS_TYPE(method.ptr(), &PyMethodDescr_Type)) return;
  PyMethodDef& definition = *reinterpret_cast<PyMethodDescrObject*>(method.ptr())->d_method;
  if (definition.ml_flags != (METH_VARARGS | METH_KEYWORDS)) return;
  torch_numpy = std::bit_cast<PyCFunctionWithKeywords>(
      std::exchange(definition.ml_meth, std::bit_cast<PyCFunction>(&numpy_and_tell_pins)));
}

}  // namespace

std::shared_ptr<StoragePin> pin_storage_under(nb::handle buffer) {
  if (PyBytes_CheckExact(buffer.ptr())) return nullptr;
  const nb::object owner = owner_of(buffer);
  if (!nb::isinstance<TensorMemory>(owner)) return nullptr;
  const TensorMemory& memory = *nb::inst_ptr<TensorMemory>(owner);
  if (!lies_at(memory.storage, memory.whole)) raise_resized();
  if (const auto found = pins.find(memory.storage.ptr()); found != pins.end())
    return found->second.lock();
  follow_numpy_calls();
  auto pin = std::make_shared<StoragePin>(memory.storage, memory.whole);
  pins[memory.storage.ptr()] = pin;
  return pin;
}

std::shared_ptr<StoragePin> for_writing(std::shared_ptr<StoragePin> pin) {
  if (!pin) return nullptr;
  pin->add_writer();
  StoragePin* const same = pin.get();
  return {same, [owner = std::move(pin)](StoragePin* /*same*/) { owner->drop_writer(); }};
}

std::optional<MutableBytes> bytes_of_tensor_memory(nb::handle object) {
  if (!nb::inst_check(object) || !nb::isinstance<TensorMemory>(object)) return std::nullopt;
  const Extent own = nb::inst_ptr<TensorMemory>(object)->own;
  return MutableBytes(std::bit_cast<std::byte*>(own.offset), own.length);
}

void bind_tensor_memory(nb::module_& module) {
  nb::class_<TensorMemory>(module, "_TensorMemory")
      .def(nb::init<nb::handle, uint64_t, uint64_t>())
      .def_prop_ro("__array_interface__", &TensorMemory::array_interface);
  nb::class_<BeforeSharing>(module, "_BeforeSharing")
      .def("__enter__", &BeforeSharing::enter)
      .def("__exit__", [](const BeforeSharing& /*self*/, const nb::args& /*raised*/) {});
}

}  // namespace leasehold::python
