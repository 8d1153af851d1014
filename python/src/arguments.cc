#include "arguments.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/error.h"
#include "errors.h"
#include "gil.h"

namespace leasehold::python {
namespace {

// Keys that are not UTF-8 appear as str the way file names do.
constexpr const char* kKeyErrors = "surrogateescape";
// Longer times, infinity included, become this, which is safe to add to a clock reading.
constexpr double kLongestSeconds = 10 * 365 * 86400.0;

// A struct format's field names lie between colons, and its types outside them.
bool holds_objects(std::string_view format) {
  bool in_name = false;
  for (const char code : format) {
    if (code == ':') in_name = !in_name;
    if (code == 'O' && !in_name) return true;
  }
  return false;
}

nb::object with_buffer_protocol(nb::handle target) {
  if (PyObject_CheckBuffer(target.ptr()) != 0) return nb::borrow(target);
  const nb::object arrays =
      call_back(nb::module_::import_("leasehold._imports").attr("load"), "leasehold._arrays");
  if (!nb::cast<bool>(call_back(arrays.attr("is_tensor"), target))) return nb::borrow(target);
  return call_back(arrays.attr("to_writable_raw"), target);
}

[[noreturn]] void raise_not_a_list(const char* name, nb::handle given) {
  raise_type_error(fmt::format("{} must be a list or another sequence", name).c_str(), given);
}

}  // namespace

Key::Key(nb::handle key) : owner_(nb::borrow(key)) {
  if (PyUnicode_Check(key.ptr())) {
    Py_ssize_t size = 0;
    if (const char* text = PyUnicode_AsUTF8AndSize(key.ptr(), &size)) {
      text_ = {text, static_cast<size_t>(size)};
      return;
    }
    PyErr_Clear();
    owner_ = nb::steal(PyUnicode_AsEncodedString(key.ptr(), "utf-8", kKeyErrors));
    if (!owner_.is_valid()) {
      PyErr_Clear();
      raise({Errc::kInvalidArgument, "a key has a lone surrogate, so it has no UTF-8 form"});
    }
  } else if (!PyBytes_Check(key.ptr())) {
    raise_type_error("a key must be str or bytes", key);
  }
  text_ = as_text(contents(owner_));
}

nb::object key_text(std::string_view key) {
  return own(PyUnicode_DecodeUTF8(key.data(), std::ssize(key), kKeyErrors));
}

KeyList::KeyList(nb::handle keys) {
  const nb::tuple items = to_tuple(keys);
  owners_.reserve(items.size());
  texts_.reserve(items.size());
  for (const nb::handle key : items) texts_.push_back(owners_.emplace_back(key).text());
}

bool Buffer::open(nb::handle source) {
  if (PyObject_CheckBuffer(source.ptr()) == 0) {
    raise_type_error("expected a bytes-like object (for tensors, see leasehold.tensors)", source);
  }
  if (may_run_python([&] { return PyObject_GetBuffer(source.ptr(), &export_, PyBUF_FULL_RO); }) !=
      0)
    throw nb::python_error();
  if (export_.format != nullptr && holds_objects(export_.format)) {
    throw nb::type_error("the array holds Python objects, not bytes");
  }
  pin_ = may_run_python([&] { return pin_storage_under(source); });
  return PyBuffer_IsContiguous(&export_, 'C') != 0;
}

Buffer Buffer::to_read(nb::handle source) {
  Buffer direct;
  if (direct.open(source)) return direct;
  Buffer copy;
  copy.open(own(PyBytes_FromObject(source.ptr())));
  return copy;
}

Buffer Buffer::to_write(nb::handle target) {
  Buffer buffer;
  if (const std::optional<MutableBytes> memory = bytes_of_tensor_memory(target)) {
    buffer.pin_ = for_writing(pin_storage_under(target));
    buffer.export_.buf = memory->data();
    buffer.export_.len = std::ssize(*memory);
    return buffer;
  }
  const bool contiguous = buffer.open(with_buffer_protocol(target));
  if (buffer.export_.readonly != 0) raise_type_error("the buffer must be writable", target);
  if (!contiguous) raise({Errc::kInvalidArgument, "the buffer must be contiguous, in C order"});
  buffer.pin_ = for_writing(std::move(buffer.pin_));
  return buffer;
}

std::vector<Buffer> to_targets(nb::handle buffers, size_t count) {
  std::vector<Buffer> targets;
  targets.reserve(count);
  for (const nb::handle buffer : to_tuple(buffers, count, "buffers")) {
    targets.push_back(Buffer::to_write(buffer));
  }
  return targets;
}

Value::Value(nb::handle value) {
  if (!PyTuple_Check(value.ptr()) || PyTuple_GET_SIZE(value.ptr()) < 2) {
    data_ = Buffer::to_read(value);
    return;
  }
  header_ = Buffer::to_read(PyTuple_GET_ITEM(value.ptr(), 0));
  data_ = Buffer::to_read(PyTuple_GET_ITEM(value.ptr(), 1));
  for (Py_ssize_t i = 2; i < PyTuple_GET_SIZE(value.ptr()); ++i)
    rest_.emplace_back(
        owners_.emplace_back(Buffer::to_read(PyTuple_GET_ITEM(value.ptr(), i))).bytes());
}

nb::tuple to_tuple(nb::handle items) {
  if (PyUnicode_Check(items.ptr()) || PyBytes_Check(items.ptr()) ||
      PyByteArray_Check(items.ptr())) {
    raise_type_error("a batch call takes a list or another iterable", items);
  }
  return nb::borrow<nb::tuple>(own(may_run_python([&] { return PySequence_Tuple(items.ptr()); })));
}

nb::tuple to_ordered_tuple(nb::handle items, const char* name) {
  if (PyAnySet_Check(items.ptr())) raise_not_a_list(name, items);
  return to_tuple(items);
}

nb::tuple to_tuple(nb::handle items, size_t count, const char* name) {
  if (PyDict_Check(items.ptr())) raise_not_a_list(name, items);  // It would give its keys.
  nb::tuple tuple = to_ordered_tuple(items, name);
  if (tuple.size() != count) {
    raise(fail(Errc::kInvalidArgument, "expected {} {}, not {}", count, name, tuple.size()));
  }
  return tuple;
}

Duration to_duration(double seconds, const char* name) {
  if (std::isnan(seconds) || seconds < 0) {
    raise(fail(Errc::kInvalidArgument, "{} must be 0 or more seconds, not {}", name, seconds));
  }
  const std::chrono::duration<double> bounded(std::min(seconds, kLongestSeconds));
  return std::chrono::ceil<Duration>(bounded);
}

Duration to_positive_duration(double seconds, const char* name) {
  if (std::isnan(seconds) || seconds <= 0) {
    raise(fail(Errc::kInvalidArgument, "{} must be more than 0 seconds, not {}", name, seconds));
  }
  return to_duration(seconds, name);
}

uint32_t to_copies(std::optional<int64_t> copies) {
  if (copies && (*copies < 1 || *copies > UINT8_MAX))
    raise(fail(Errc::kInvalidArgument, "copies must be from 1 to {}, or None, not {}", UINT8_MAX,
               *copies));
  return copies.value_or(0);
}

uint64_t to_unsigned(int64_t number, const char* name) {
  if (number < 0) raise(fail(Errc::kInvalidArgument, "{} must be 0 or more, not {}", name, number));
  return static_cast<uint64_t>(number);
}

PutOptions to_put_options(double wait, bool keep, std::optional<int64_t> reads,
                          std::optional<double> ttl, bool if_absent) {
  PutOptions options{.if_absent = if_absent, .wait = to_duration(wait, "wait")};
  options.retention.keep = keep;
  if (ttl) options.retention.ttl = to_positive_duration(*ttl, "ttl");
  if (reads) {
    constexpr int64_t kMost = std::numeric_limits<uint32_t>::max();
    if (*reads < 1 || *reads > kMost) {
      raise(fail(Errc::kInvalidArgument, "reads must be from 1 to {}, not {}", kMost, *reads));
    }
    options.retention.reads = static_cast<uint32_t>(*reads);
  }
  return options;
}

nb::object new_bytes(uint64_t size) {
  return own(PyBytes_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(size)));
}

MutableBytes contents(nb::handle bytes) {
  return std::as_writable_bytes(
      std::span(PyBytes_AS_STRING(bytes.ptr()), PyBytes_GET_SIZE(bytes.ptr())));
}

std::byte* Destination::allocate(uint64_t size, nb::handle allocator) {
  if (allocator.is_none()) return contents(object = new_bytes(size)).data();
  if (object && memory.bytes().size() == size) return memory.bytes().data();  // It reads again.
  object = call_back(allocator, size);
  memory = Buffer::to_write(object);
  if (memory.bytes().size() != size) {
    raise({Errc::kInvalidArgument, "allocate(size) must give a buffer of exactly `size` bytes"});
  }
  return memory.bytes().data();
}

}  // namespace leasehold::python
