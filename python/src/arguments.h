// Python arguments as the client's types. Each class keeps what it points into alive and in place,
// whatever other threads do while the GIL is released. Make and destroy them with the GIL.
#pragma once

#include <nanobind/nanobind.h>

#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "leasehold/client.h"
#include "numbers.h"
#include "tensor_memory.h"

namespace leasehold::python {

namespace nb = nanobind;

// A str (as UTF-8) or bytes. It is the inverse of key_text() for every key.
class Key {
 public:
  explicit Key(nb::handle key);
  std::string_view text() const { return text_; }
  Keys alone() const { return {&text_, 1}; }

 private:
  nb::object owner_;
  std::string_view text_;
};

nb::object key_text(std::string_view key);

class KeyList {
 public:
  explicit KeyList(nb::handle keys);
  Keys keys() const { return texts_; }
  size_t size() const { return texts_.size(); }

 private:
  std::vector<Key> owners_;
  std::vector<std::string_view> texts_;
};

// An object's memory, through the buffer protocol.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept
      : export_(std::exchange(other.export_, {})), pin_(std::move(other.pin_)) {}
  Buffer& operator=(Buffer&& other) noexcept {
    std::swap(export_, other.export_);
    std::swap(pin_, other.pin_);
    return *this;
  }
  ~Buffer() { PyBuffer_Release(&export_); }

  // The bytes in C order. Only a source that is not contiguous is copied.
  static Buffer to_read(nb::handle source);
  // The target may also be a PyTorch tensor, which has no buffer protocol.
  static Buffer to_write(nb::handle target);

  MutableBytes bytes() const {
    return {static_cast<std::byte*>(export_.buf), static_cast<size_t>(export_.len)};
  }

 private:
  bool open(nb::handle source);  // False if the memory is not contiguous.

  Py_buffer export_{};  // Its shape and strides may point into it, so only open() reads those.
  std::shared_ptr<StoragePin> pin_;
};

// The caller's buffers, one for each of a batch's `count` items.
std::vector<Buffer> to_targets(nb::handle buffers, size_t count);

// What a put stores: one buffer, or those of a tuple, end to end.
class Value {
 public:
  explicit Value(nb::handle value);
  // It points into this.
  PutItem item(std::string_view key = {}, const PutOptions& options = {}) const {
    return {key, data_.bytes(), options, header_.bytes(), rest_};
  }

 private:
  Buffer header_;
  Buffer data_;
  std::vector<Buffer> owners_;
  std::vector<Bytes> rest_;
};

// A snapshot of an iterable. A lone str or bytes is refused rather than split into characters.
nb::tuple to_tuple(nb::handle items);
// The same, for items that are paired with others by their places. A set has none.
nb::tuple to_ordered_tuple(nb::handle items, const char* name);
// The same, with one item for each of `count` others.
nb::tuple to_tuple(nb::handle items, size_t count, const char* name);

Duration to_duration(double seconds, const char* name);
Duration to_positive_duration(double seconds, const char* name);
uint64_t to_unsigned(int64_t number, const char* name);
uint32_t to_copies(std::optional<int64_t> copies);
PutOptions to_put_options(double wait, bool keep, std::optional<int64_t> reads,
                          std::optional<double> ttl, bool if_absent);

// A bytes object whose contents the caller fills in before Python sees it.
nb::object new_bytes(uint64_t size);
MutableBytes contents(nb::handle bytes);

// The object that a call returns for one value, made once the value's size is known.
struct Destination {
  // It is bytes, or else what allocator(size) gives.
  std::byte* allocate(uint64_t size, nb::handle allocator);

  nb::object object;
  Buffer memory;
};

}  // namespace leasehold::python
