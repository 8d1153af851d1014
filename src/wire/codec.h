// The binary encoding: little-endian fields with no padding, and a u32 count before each string or
// list. A message lists its fields once, in `fields`, for both directions.
#pragma once

#include <bit>
#include <cstring>
#include <new>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "leasehold/types.h"

namespace leasehold::wire {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept Message = requires {
  typename T::IsMessage;
};

// A value that travels as its own bytes: a number, an enum, or a struct of them without padding.
template <typename T>
concept Plain = std::has_unique_object_representations_v<T> && !Message<T> &&
                !std::is_same_v<T, std::string_view> && !std::is_same_v<T, bool>;

// A list that travels as one run of bytes. The grant of a 16 GB value has 250,000 checksums.
template <typename List>
concept OfPlain = Plain<typename List::value_type> && requires(List list) {
  list.data();
};

// Hands each field's bytes to `sink`, in order.
template <typename Sink>
class FieldWriter {
 public:
  explicit FieldWriter(Sink sink) : sink_(sink) {}

  template <typename... Fields>
  void operator()(const Fields&... fields) {
    (put(fields), ...);
  }

 private:
  template <Plain T>
  void put(const T& value) {
    sink_(&value, sizeof value);
  }
  template <Message T>
  void put(const T& message) {
    T::fields(message, *this);
  }
  void put(bool flag) { put(static_cast<uint8_t>(flag)); }
  void put(std::string_view text) {
    put(static_cast<uint32_t>(text.size()));
    if (!text.empty()) sink_(text.data(), text.size());
  }
  void put(const std::string& text) { put(std::string_view(text)); }
  template <typename List, typename = typename List::value_type>
  requires(!Plain<List>) void put(const List& list) {
    put(static_cast<uint32_t>(list.size()));
    if constexpr (OfPlain<List>) {
      if (!list.empty()) sink_(list.data(), list.size() * sizeof list[0]);
    } else {
      for (const auto& item : list) put(item);
    }
  }

  Sink sink_;
};

// Measures first, so that the string grows once and the fields are plain stores.
class Encoder {
 public:
  explicit Encoder(std::string& out) : out_(out) {}

  template <typename... Fields>
  [[gnu::flatten]] void operator()(const Fields&... fields) {
    size_t total = 0;
    FieldWriter([&](const void* /*bytes*/, size_t size) { total += size; })(fields...);
    const size_t start = out_.size();
    out_.resize(start + total);
    char* at = std::launder(out_.data()) + start;  // Or g++ 12 warns of an overflow.
    FieldWriter([&](const void* bytes, size_t size) {
      std::memcpy(at, bytes, size);
      at += size;
    })(fields...);
  }

 private:
  std::string& out_;
};

// Reads past the end give zeros and clear ok(). A string_view field points into the input.
class Decoder {
 public:
  explicit Decoder(std::string_view in) : in_(in) {}

  template <typename... Fields>
  [[gnu::flatten]] void operator()(Fields&... fields) {
    (get(fields), ...);
  }

  bool ok() const { return ok_; }
  bool finished() const { return ok_ && in_.empty(); }

 private:
  std::string_view take(size_t size) {
    ok_ = ok_ && size <= in_.size();
    if (!ok_) return {};
    const std::string_view taken = in_.substr(0, size);
    in_.remove_prefix(size);
    return taken;
  }
  template <Plain T>
  void get(T& value) {
    const std::string_view bytes = take(sizeof value);
    value = {};
    if (ok_) std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
  }
  template <Message T>
  void get(T& message) {
    T::fields(message, *this);
  }
  void get(bool& flag) {
    uint8_t byte = 0;
    get(byte);
    flag = byte != 0;
  }
  void get(std::string_view& text) {
    uint32_t size = 0;
    get(size);
    text = take(size);
  }
  void get(std::string& text) {
    std::string_view view;
    get(view);
    text = view;
  }
  template <typename List, typename = typename List::value_type>
  requires(!Plain<List>) void get(List& list) {
    uint32_t count = 0;
    get(count);
    list.clear();
    // Either way, a false count costs no more memory than the input backs.
    if constexpr (OfPlain<List>) {
      const std::string_view bytes = take(count * sizeof list[0]);
      if (bytes.empty()) return;
      list.resize(count);
      std::memcpy(static_cast<void*>(list.data()), bytes.data(), bytes.size());
    } else {
      for (uint32_t i = 0; i < count && ok_; ++i) get(list.emplace_back());
    }
  }

  std::string_view in_;
  bool ok_ = true;
};

template <typename T>
std::string encode(const T& value) {
  std::string out;
  Encoder{out}(value);
  return out;
}

// False unless `in` is exactly one T.
template <typename T>
bool decode(std::string_view in, T& value) {
  Decoder decoder(in);
  decoder(value);
  return decoder.finished();
}

}  // namespace leasehold::wire

// Lists a message's fields in wire order, each as `m.name`.
#define LH_FIELDS(...)                        \
  using IsMessage = void;                     \
  template <typename Self, typename Coder>    \
  static void fields(Self& m, Coder& coder) { \
    coder(__VA_ARGS__);                       \
  }
