#include "held_reads.h"

#include "client/internals.h"
#include "lease.h"

namespace leasehold::python {

namespace nb = nanobind;

struct HeldReads::Under {
  nb::object lease;
  client::Pin pin;
  uint64_t read_before;  // By calls that have returned.
};

HeldReads::HeldReads() = default;
HeldReads::HeldReads(HeldReads&& other) noexcept = default;

HeldReads::~HeldReads() {
  for (const Under& each : read_under_) {
    Lease& lease = nb::inst_ptr<PyLease>(each.lease)->lease();
    lease.forget_read();
    if (each.read_before > 0 && lease.remaining() > Duration(0))
      client::Internals::holding(lease).note_read(0, each.read_before);
  }
  for (Lease& lease : leases_) lease.forget_read();
  count();
}

void HeldReads::add(const Client& client, std::string_view key, Lease lease) {
  if (!client_) client_ = client;
  keys_.push_back(hash_of(key));
  bytes_ += lease.size();
  leases_.push_back(std::move(lease));
}

// A lease that has been read whole already counts whatever becomes of this read.
void HeldReads::add_under(nb::handle lease) {
  PyLease& holder = *nb::inst_ptr<PyLease>(lease);
  const Lease& held = holder.lease();
  if (!held.counted() || held.will_count() || held.remaining() == Duration(0)) return;
  keys_.push_back(holder.key());
  bytes_ += held.size();
  client::Holding& holding = client::Internals::holding(held);
  read_under_.push_back({nb::borrow(lease), client::Pin(holding), holding.read_up_to()});
}

// release_many() takes the leases of any client.
void HeldReads::take_over(HeldReads& other) {
  if (!client_) client_ = other.client_;
  for (Lease& lease : std::exchange(other.leases_, {})) leases_.push_back(std::move(lease));
  for (Under& each : std::exchange(other.read_under_, {})) read_under_.push_back(std::move(each));
  keys_.insert(keys_.end(), other.keys_.begin(), other.keys_.end());
  bytes_ += other.bytes_;
}

void HeldReads::count() {
  if (client_ && !leases_.empty()) client_->release_many(leases_);
  leases_.clear();
  read_under_.clear();
}

}  // namespace leasehold::python
