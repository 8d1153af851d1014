#include "held_reads.h"

#include <algorithm>

#include "client/internals.h"
#include "client/reads/own_reads.h"
#include "lease.h"

namespace leasehold::python {

namespace nb = nanobind;

struct HeldReads::Under {
  nb::object lease;
  std::optional<client::Pin> pin;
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
  for (Got& each : got_) each.lease.forget_read();
  release_gets();
}

void HeldReads::add(const Client& client, std::string key, Lease lease, size_t place,
                    Origin origin) {
  if (!client_) client_ = client;
  got_.push_back({std::move(key), std::move(lease), place, std::move(origin)});
}

void HeldReads::add(HeldReads others) {
  others.deal_out([&](const std::string&, const Lease&) -> HeldReads& { return *this; });
}

void HeldReads::join_twins(std::vector<std::shared_ptr<client::Holding>>& earlier) {
  for (const Got& each : got_)
    earlier.push_back(client::Internals::holding(each.lease).shared_from_this());
  client::join_twins(earlier);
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
  for (Got& each : std::exchange(got_, {})) {
    HeldReads& next = owner(each.key, each.lease);
    next.add(*client_, std::move(each.key), std::move(each.lease), each.place,
             std::move(each.origin));
  }
  for (Under& each : std::exchange(read_under_, {})) {
    HeldReads& next = owner(each.holder().key(), each.holder().lease());
    next.read_under_.push_back(std::move(each));
  }
}

void HeldReads::for_each_place(absl::FunctionRef<void(const client::Holding&, size_t&)> visit) {
  for (Got& each : got_) visit(client::Internals::holding(each.lease), each.place);
}

bool HeldReads::empty() const { return got_.empty() && read_under_.empty(); }

bool HeldReads::are_all_under(
    absl::FunctionRef<bool(const std::string&, const Lease&)> is_known) const {
  return got_.empty() && std::ranges::all_of(read_under_, [&](const Under& each) {
           return is_known(each.holder().key(), each.holder().lease());
         });
}

bool HeldReads::all_have_places() const {
  return read_under_.empty() &&
         std::ranges::none_of(got_, [](const Got& each) { return each.place == kNowhere; });
}

bool HeldReads::all_can_be_got_again() const {
  return all_have_places() &&
         std::ranges::all_of(got_, [](const Got& each) { return each.origin.get.is_valid(); });
}

std::vector<const client::Holding*> HeldReads::leases_due() const {
  std::vector<const client::Holding*> due;
  due.reserve(got_.size());
  for (const Got& each : got_) due.push_back(&client::Internals::holding(each.lease));
  for (const Under& each : read_under_) {
    if (each.holding().is_ending()) due.push_back(&each.holding());
  }
  return due;
}

// release_many() takes the leases of any client.
void HeldReads::release_gets() {
  if (got_.empty()) return;
  std::vector<Lease*> leases;
  leases.reserve(got_.size());
  for (Got& each : got_) leases.push_back(&each.lease);
  client_->release_many(std::span<Lease* const>(leases));
}

Counted HeldReads::count(bool on_a_loop) {
  Counted counted;
  {
    const client::WillGetAgain may_give_back(on_a_loop);
    release_gets();
  }
  for (Got& each : std::exchange(got_, {}))
    counted.note(client::Internals::holding(each.lease), each.place, std::move(each.origin));
  std::vector<Under> under = std::exchange(read_under_, {});
  for (const Under& each : under) {
    if (each.holding().is_ending()) each.holding().counts_as_a_get = true;
    each.holding().settle_offer(each.offer, true);
  }
  for (Under& each : under) each.pin.reset();
  for (const Under& each : under) {
    if (each.holding().final_outcome() != ReadOutcome::kNone)
      counted.note(each.holding(), kNowhere);
  }
  return counted;
}

}  // namespace leasehold::python
