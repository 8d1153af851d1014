// A copy of a key. One of the usual length needs no allocation.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>

namespace leasehold::replication {

// NOLINTBEGIN(google-explicit-constructor)
class KeyText {
 public:
  KeyText() = default;
  KeyText(std::string_view text) : bytes_(text.begin(), text.end()) {}
  KeyText(const std::string& text) : KeyText(std::string_view(text)) {}

  operator std::string_view() const { return view(); }
  std::string_view view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  absl::InlinedVector<char, 72> bytes_;
};
// NOLINTEND(google-explicit-constructor)

}  // namespace leasehold::replication
