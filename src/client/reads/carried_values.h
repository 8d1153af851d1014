// Keeps the values that came with their grants, until the caller has given buffers for them. Most
// stay where they were received.
#pragma once

#include "base/per_thread.h"
#include "rpc/executor.h"
#include "rpc/reply_buffer.h"

namespace leasehold::client {

class CarriedValues {
 public:
  Bytes keep(Bytes value) {
    if (value.empty()) return {};
    rpc::ReplyBuffer* const buffer = copies_ ? nullptr : per_thread<rpc::ReplyBuffer>();
    if (Owner owner = buffer != nullptr ? buffer->keep(value) : nullptr) {
      if (owners_.empty() || owners_.back() != owner) owners_.push_back(std::move(owner));
      return value;
    }
    std::byte* const copy = owners_.emplace_back(new std::byte[value.size()]).get();
    std::memcpy(copy, value.data(), value.size());
    return {copy, value.size()};
  }

 private:
  using Owner = rpc::ReplyBuffer::Owner;

  // Tasks overlap, so their thread's buffer could never begin again.
  const bool copies_ = rpc::Task::current() != nullptr;
  absl::InlinedVector<Owner, 1> owners_;
};

}  // namespace leasehold::client
