#include "held_reads.h"

#include <algorithm>

#include "client/core/internals.h"
#include "lease.h"

namespace leasehold::python {

namespace nb = nanobind;

struct HeldReads::Under {
  nb::object lease;
  client::Pin pin;
  uint64_t offset;
  size_t item;
  client::CountedRead::Offer offer = 0;

  PyLease& holder() const { return *nb::inst_ptr<PyLease>(lease); }
  client::Holding& holding() const { return client::Internals::holding(holder().lease()); }
};

HeldReads::HeldReads() = default;
HeldReads::HeldReads(HeldReads&& other) noexcept = default;

HeldReads::~HeldReads() {
  for (const Under& each : std::exchange(read_under_, {}))
    each.holding().settle_offer(each.offer, false);
  for (Lease& lease : leases_) lease.forget_read();
  count();
}

// release_many() takes the leases of any client.
void HeldReads::add(const Client& client, std::string key, Lease lease) {
  if (!client_) client_ = client;
  keys_.push_back(std::move(key));
  leases_.push_back(std::move(lease));
}

void HeldReads::add_under(nb::handle lease, uint64_t offset, size_t item) {
  const Lease& held = nb::inst_ptr<PyLease>(lease)->lease();
  if (!held.counted() || held.remaining() == Duration(0)) return;
  read_under_.push_back(
      {nb::borrow(lease), client::Pin(client::Internals::holding(held)), offset, item});
}

void HeldReads::note_sizes(std::span<const Result<uint64_t>> sizes) {
  for (Under& each : read_under_) {
    if (const Result<uint64_t>& size = sizes[each.item]; size.ok())
      each.offer = each.holding().offer_read({static_cast<int64_t>(each.offset), *size});
  }
}

void HeldReads::deal_out(absl::FunctionRef<HeldReads&(const std::string&, const Lease&)> owner) {
  for (size_t i = 0; i < leases_.size(); ++i)
    owner(keys_[i], leases_[i]).add(*client_, std::move(keys_[i]), std::move(leases_[i]));
  leases_.clear();
  keys_.clear();
  for (Under& each : std::exchange(read_under_, {})) {
    HeldReads& next = owner(each.holder().key(), each.holder().lease());
    next.read_under_.push_back(std::move(each));
  }
}

bool HeldReads::empty() const { return leases_.empty() && read_under_.empty(); }

bool HeldReads::are_all_under(
    absl::FunctionRef<bool(const std::string&, const Lease&)> is_known) const {
  return leases_.empty() && std::ranges::all_of(read_under_, [&](const Under& each) {
           return is_known(each.holder().key(), each.holder().lease());
         });
}

void HeldReads::count() {
  if (client_ && !leases_.empty()) client_->release_many(leases_);
  leases_.clear();
  keys_.clear();
  for (const Under& each : std::exchange(read_under_, {}))
    each.holding().settle_offer(each.offer, true);
}

}  // namespace leasehold::python
