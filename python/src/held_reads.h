// Invariant: a read counts towards `reads` only once Python code has been given its value. Until
// then a HeldReads owns it, and whatever destroys that, such as an exception, gives it back.
#pragma once

#include <absl/functional/function_ref.h>
#include <nanobind/nanobind.h>

#include <optional>
#include <string>
#include <vector>

#include "leasehold/client.h"

namespace leasehold::python {

class HeldReads {
 public:
  HeldReads();
  HeldReads(HeldReads&& other) noexcept;
  HeldReads& operator=(HeldReads&&) = delete;
  ~HeldReads();

  // The read of a get, whose lease ends either way.
  void add(const Client& client, std::string key, Lease lease);
  // A read that is about to be made under a leasehold.Lease. Its release waits for the outcome.
  // `item` is its place in the call.
  void add_under(nanobind::handle lease, uint64_t offset, size_t item = 0);
  // Those have been made, and each item has given that many bytes.
  void note_sizes(std::span<const Result<uint64_t>> sizes);
  // Moves each read to owner(its key, its lease).
  void deal_out(absl::FunctionRef<HeldReads&(const std::string&, const Lease&)> owner);

  bool empty() const;
  bool are_all_under(absl::FunctionRef<bool(const std::string&, const Lease&)> is_known) const;
  void count();

 private:
  struct Under;

  std::optional<Client> client_;
  std::vector<Lease> leases_;
  std::vector<std::string> keys_;  // Of those.
  std::vector<Under> read_under_;
};

}  // namespace leasehold::python
