// Invariant: a read counts towards `reads` only once Python code has been given its value. Until
// then a HeldReads owns it, and whatever destroys that, such as an exception, gives it back.
#pragma once

#include <nanobind/nanobind.h>

#include <optional>
#include <string>
#include <vector>

#include "leasehold/client.h"

namespace leasehold::python {

class HeldReads {
 public:
  HeldReads() = default;
  HeldReads(HeldReads&&) noexcept = default;
  HeldReads& operator=(HeldReads&&) = delete;
  ~HeldReads();

  // The read of a get, whose lease ends either way.
  void add(const Client& client, Lease lease);
  // A read under a leasehold.Lease, which stays with its holder.
  void add_under(nanobind::handle lease);

  bool empty() const { return leases_.empty() && read_under_.empty(); }
  void count();

 private:
  std::optional<Client> client_;
  std::vector<Lease> leases_;
  std::vector<nanobind::object> read_under_;
};

// The reads of a batch that raised. They were given back, since an exception may be kept for longer
// than a lease lasts. If its values are taken after all, they are made again, and counted.
class ReturnedReads {
 public:
  void add(const Client& client, std::string_view key, Version version);
  void count();

 private:
  std::optional<Client> client_;
  std::vector<std::string> keys_;
  std::vector<Version> versions_;
};

// The last step of a call that returns values. It raises instead if Ctrl-C or a cancellation has
// come, and otherwise has the reads counted as soon as the values have arrived.
void hand_over(HeldReads reads);

// Counts what this thread's last call handed over, if it arrived, so that the next sees the effect.
void count_earlier_reads();

// For ClientOptions::interrupted: runs signal handlers, and looks for a cancellation.
bool interrupted();

// Defines CallScope, in which a worker thread runs a function for a coroutine.
void bind_held_reads(nanobind::module_& module);

}  // namespace leasehold::python
