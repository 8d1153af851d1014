#include "packing.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <stdexcept>
#include <string_view>
#include <utility>

#include "errors.h"
#include "gil.h"

namespace leasehold::python {
namespace {

constexpr size_t kDeepest = 64;  // Deeper containers are left to Python.

class Packer {
 public:
  explicit Packer(nb::handle other) : other_(other) {}

  nb::object pack(nb::handle value) {
    add(value.ptr(), 0);
    resize(size_);
    return std::move(bytes_);
  }

 private:
  // From a container to one of its items.
  struct Step {
    PyObject* key = nullptr;
    Py_ssize_t index = 0;
  };

  void resize(size_t size) {
    PyObject* bytes = bytes_.release().ptr();
    _PyBytes_Resize(&bytes, static_cast<Py_ssize_t>(size));
    bytes_ = own(bytes);
    capacity_ = size;
  }

  char* extend(size_t size) {
    if (capacity_ - size_ < size) resize(2 * capacity_ + size);
    return PyBytes_AS_STRING(bytes_.ptr()) + std::exchange(size_, size_ + size);
  }

  template <typename... Parts>
  void write(Parts... parts) {
    char* to = extend((sizeof(parts) + ...));
    (std::memcpy(std::exchange(to, to + sizeof(parts)), &parts, sizeof(parts)), ...);
  }

  // Python's code may change any container meanwhile, so whatever is in use is held.
  void add(PyObject* value, size_t depth) {
    if (add_scalar(value)) return;
    const nb::object held = nb::borrow(value);
    const size_t start = size_;
    if (depth < kDeepest && add_container(value, depth)) return;
    size_ = start;
    write(Tag::kOther);
    nb::list path;
    for (size_t i = 0; i < depth; ++i)
      path.append(path_[i].key != nullptr ? nb::borrow(path_[i].key) : nb::cast(path_[i].index));
    call_back(other_, held, nb::tuple(path));
  }

  bool add_scalar(PyObject* value) {
    if (PyLong_CheckExact(value)) return add_int(value);
    if (PyUnicode_CheckExact(value)) return add_str(value);
    if (PyFloat_CheckExact(value)) {
      write(Tag::kFloat, PyFloat_AS_DOUBLE(value));
    } else if (PyBool_Check(value)) {
      write(value == Py_True ? Tag::kTrue : Tag::kFalse);
    } else if (value == Py_None) {
      write(Tag::kNone);
    } else {
      return false;
    }
    return true;
  }

  bool add_int(PyObject* value) {
    int overflow = 0;
    const int64_t number = PyLong_AsLongLongAndOverflow(value, &overflow);
    if (overflow != 0) return false;
    std::in_range<int32_t>(number) ? write(Tag::kInt32, static_cast<int32_t>(number))
                                   : write(Tag::kInt64, number);
    return true;
  }

  bool add_str(PyObject* value) {
    Py_ssize_t size = 0;
    const char* const text = PyUnicode_AsUTF8AndSize(value, &size);
    if (text == nullptr) PyErr_Clear();  // It has a surrogate.
    if (text == nullptr || !std::in_range<uint32_t>(size)) return false;
    write(Tag::kStr, static_cast<uint32_t>(size));
    std::copy_n(text, size, extend(size));
    return true;
  }

  bool add_container(PyObject* value, size_t depth) {
    const Tag tag = PyDict_CheckExact(value)    ? Tag::kDict
                    : PyList_CheckExact(value)  ? Tag::kList
                    : PyTuple_CheckExact(value) ? Tag::kTuple
                                                : Tag::kOther;
    if (tag == Tag::kOther) return false;
    const Py_ssize_t size = PyObject_Size(value);
    if (!std::in_range<uint32_t>(size)) return false;
    write(tag, static_cast<uint32_t>(size));
    if (tag == Tag::kDict) return add_pairs(value, size, depth);
    for (Py_ssize_t i = 0; i < size; ++i) {
      path_[depth] = {.index = i};
      add(PySequence_Fast_GET_ITEM(value, i), depth + 1);
      if (Py_SIZE(value) != size) throw std::runtime_error("a list changed while it was encoded");
    }
    return true;
  }

  // Python has none of a dict's values until every key is known to be a plain scalar.
  bool add_pairs(PyObject* dict, Py_ssize_t left, size_t depth) {
    PyObject* key = nullptr;
    PyObject* item = nullptr;
    bool checked = false;
    for (Py_ssize_t at = 0; left >= 0 && PyDict_Next(dict, &at, &key, &item) != 0; --left) {
      if (!add_scalar(key)) {
        if (checked) break;
        return false;
      }
      if (add_scalar(item)) continue;
      if (!std::exchange(checked, true) && !has_scalar_keys(dict, at)) return false;
      const nb::object held = nb::borrow(key);
      path_[depth] = {key};
      add(item, depth + 1);
    }
    if (left != 0) throw std::runtime_error("a dict changed while it was encoded");
    return true;
  }

  bool has_scalar_keys(PyObject* dict, Py_ssize_t from) {
    const size_t start = size_;
    for (PyObject* key = nullptr; PyDict_Next(dict, &from, &key, nullptr) != 0; size_ = start) {
      if (!add_scalar(key)) return false;
    }
    return true;
  }

  nb::handle other_;
  size_t size_ = 0;
  size_t capacity_ = 4096;
  nb::object bytes_ = own(PyBytes_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(capacity_)));
  std::array<Step, kDeepest> path_;
};

class Unpacker {
 public:
  Unpacker(const nb::bytes& packed, nb::list others)
      : rest_(packed.c_str(), packed.size()), room_(packed.size()), others_(std::move(others)) {}

  nb::object unpack() {
    nb::object value = next(0);
    require(rest_.empty() && others_taken_ == others_.size());
    return value;
  }

 private:
  static void require(bool condition) {
    if (!condition) throw nb::value_error("its lists and dicts are damaged");
  }

  std::string_view take(size_t size) {
    require(size <= rest_.size());
    const std::string_view taken(rest_.data(), size);
    rest_.remove_prefix(size);
    return taken;
  }

  template <typename T>
  T read() {
    T value{};
    std::memcpy(&value, take(sizeof(T)).data(), sizeof(T));
    return value;
  }

  nb::object next(size_t depth) {
    switch (read<Tag>()) {
      case Tag::kNone:
        return nb::none();
      case Tag::kFalse:
        return nb::borrow(Py_False);
      case Tag::kTrue:
        return nb::borrow(Py_True);
      case Tag::kInt32:
        return own(PyLong_FromLong(read<int32_t>()));
      case Tag::kInt64:
        return own(PyLong_FromLongLong(read<int64_t>()));
      case Tag::kFloat:
        return own(PyFloat_FromDouble(read<double>()));
      case Tag::kStr:
        return next_str();
      case Tag::kList:
        return filled(own(PyList_New(next_size(depth))), depth);
      case Tag::kTuple:
        return filled(own(PyTuple_New(next_size(depth))), depth);
      case Tag::kDict:
        return next_dict(depth);
      case Tag::kOther:
        require(others_taken_ < others_.size());
        return others_[others_taken_++];
    }
    require(false);
    return {};
  }

  // Each item of each container has a byte of its own.
  Py_ssize_t next_size(size_t depth) {
    const auto size = read<uint32_t>();
    require(depth < kDeepest && size <= room_);
    room_ -= size;
    return size;
  }

  // Keys repeat, and one that is shared is allocated and hashed once.
  nb::object next_str() {
    const std::string_view text = take(read<uint32_t>());
    const size_t hash = text.empty() ? 0 : 7 * text.size() + static_cast<uint8_t>(text[0]);
    auto& [known, str] = recent_[hash % recent_.size()];
    if (!str.is_valid() || known != text) {
      str = own(PyUnicode_DecodeUTF8(text.data(), std::ssize(text), nullptr));
      known = text;
    }
    return str;
  }

  nb::object filled(nb::object sequence, size_t depth) {
    PyObject** const items = PySequence_Fast_ITEMS(sequence.ptr());
    for (Py_ssize_t i = 0; i < Py_SIZE(sequence.ptr()); ++i)
      items[i] = next(depth + 1).release().ptr();
    return sequence;
  }

  nb::object next_dict(size_t depth) {
    nb::object dict = own(PyDict_New());
    for (Py_ssize_t left = next_size(depth); left > 0; --left) {
      const nb::object key = next(depth + 1);
      if (PyDict_SetItem(dict.ptr(), key.ptr(), next(depth + 1).ptr()) != 0)
        throw nb::python_error();
    }
    return dict;
  }

  std::string_view rest_;
  size_t room_;
  nb::list others_;
  size_t others_taken_ = 0;
  std::array<std::pair<std::string_view, nb::object>, 64> recent_;
};

}  // namespace

void bind_packing(nb::module_& module) {
  module.def("_pack", [](nb::handle value, nb::handle other) { return Packer(other).pack(value); });
  module.def("_unpack", [](const nb::bytes& packed, nb::list others) {
    return Unpacker(packed, std::move(others)).unpack();
  });
}

}  // namespace leasehold::python
