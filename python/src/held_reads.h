// Invariant: a read counts towards `reads` only as Python code is given its value. Until then a
// HeldReads owns it, and whatever destroys that, such as an exception, gives it back.
#pragma once

#include <absl/functional/function_ref.h>
#include <nanobind/nanobind.h>

#include <optional>
#include <string>
#include <vector>

#include "client/reads/holding.h"
#include "counted.h"
#include "leasehold/client.h"

namespace leasehold::python {

class HeldReads {
 public:
  HeldReads();
  HeldReads(HeldReads&& other) noexcept;
  HeldReads& operator=(HeldReads&&) = delete;
  ~HeldReads();

  // The read of a get, whose lease ends either way. See kAlone for `place`.
  void add(const Client& client, std::string key, Lease lease, size_t place, Origin origin = {});
  void add(HeldReads others);
  // Adds its leases to those of the call's `earlier` reads. See client::join_twins().
  void join_twins(std::vector<std::shared_ptr<client::Holding>>& earlier);
  // A read that is about to be made under a leasehold.Lease. Its release waits for the outcome.
  // `item` is its place in the call.
  void add_under(nanobind::handle lease, uint64_t offset, size_t item = 0);
  // Those have been made, and each item has given that many bytes.
  void note_sizes(std::span<const Result<uint64_t>> sizes);
  // Moves each read to owner(its key, its lease).
  void deal_out(absl::FunctionRef<HeldReads&(const std::string&, const Lease&)> owner);
  // Over the reads of gets. `visit` may change the place.
  void for_each_place(absl::FunctionRef<void(const client::Holding&, size_t& place)> visit);

  bool empty() const;
  bool are_all_under(absl::FunctionRef<bool(const std::string&, const Lease&)> is_known) const;
  bool all_have_places() const;
  bool all_can_be_got_again() const;
  // The leases that count() would have counted: those of gets, and those that have been released.
  std::vector<const client::Holding*> leases_due() const;
  // With `on_a_loop`, its caller awaits another get for each one that comes too late.
  Counted count(bool on_a_loop = false);

 private:
  struct Got {
    std::string key;
    Lease lease;
    size_t place;
    Origin origin;
  };
  struct Under;

  void release_gets();

  std::optional<Client> client_;
  std::vector<Got> got_;
  std::vector<Under> read_under_;
};

}  // namespace leasehold::python
