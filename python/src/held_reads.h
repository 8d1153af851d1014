// Invariant: a read counts towards `reads` only once Python code has been given its value. Until
// then a HeldReads owns it, and whatever destroys that, such as an exception, gives it back.
#pragma once

#include <nanobind/nanobind.h>

#include <functional>
#include <optional>
#include <vector>

#include "leasehold/client.h"

namespace leasehold::python {

using KeyHash = size_t;
inline KeyHash hash_of(std::string_view key) { return std::hash<std::string_view>()(key); }

class HeldReads {
 public:
  HeldReads();
  HeldReads(HeldReads&& other) noexcept;
  HeldReads& operator=(HeldReads&&) = delete;
  ~HeldReads();

  // The read of a get, whose lease ends either way.
  void add(const Client& client, std::string_view key, Lease lease);
  // A read that is about to be made under a leasehold.Lease. Its release waits for the outcome.
  void add_under(nanobind::handle lease, Extent range);
  // Where the last read's value is: in an object that the call has made, or in its caller's buffer.
  void note_object(nanobind::handle value);
  void note_buffer(Bytes buffer);
  void take_over(HeldReads& other);

  bool empty() const { return keys_.empty(); }
  const std::vector<KeyHash>& keys() const { return keys_; }
  uint64_t bytes() const { return bytes_; }
  std::span<const Bytes> buffers() const { return buffers_; }
  bool has_object_in_use() const;
  void count();

 private:
  struct Under;

  std::optional<Client> client_;
  std::vector<Lease> leases_;
  std::vector<Under> read_under_;
  std::vector<KeyHash> keys_;
  std::vector<nanobind::object> objects_;
  std::vector<Bytes> buffers_;  // They may have been freed.
  uint64_t bytes_ = 0;
  uint64_t last_size_ = 0;
};

}  // namespace leasehold::python
