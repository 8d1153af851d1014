// Errors are return values. A failure is never reported as a miss.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <variant>

namespace leasehold {

enum class Errc : uint8_t {
  kFull,             // No room, and nothing was stored. The message says what holds the memory.
  kLeaseInvalid,     // The lease ended, or its node did. Discard what was read under it.
  kUnavailable,      // No answer in time. A write may or may not have happened.
  kInvalidArgument,  // The call can never succeed as made.
  kUnauthorized,     // The two ends do not hold the same secret.
  kInterrupted,      // ClientOptions::interrupted said stop. A write may or may not have happened.
};

struct Error {
  Errc code;
  std::string message;
};

// A value or an Error. Asking for the one that is absent throws std::bad_variant_access.
template <typename T = std::monostate>
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  bool ok() const { return state_.index() == 0; }
  const Error& error() const { return std::get<1>(state_); }

  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }

 private:
  std::variant<T, Error> state_;
};

}  // namespace leasehold
