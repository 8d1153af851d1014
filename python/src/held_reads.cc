#include "held_reads.h"

#include <algorithm>

#include "client/internals.h"
#include "lease.h"

namespace leasehold::python {

namespace nb = nanobind;

struct HeldReads::Under {
  nb::object lease;
  client::Pin pin;
  Extent range;

  PyLease& holder() const { return *nb::inst_ptr<PyLease>(lease); }
};

HeldReads::HeldReads() = default;
HeldReads::HeldReads(HeldReads&& other) noexcept = default;

HeldReads::~HeldReads() {
  for (const Under& each : std::exchange(read_under_, {})) each.holder().end_read(std::nullopt);
  for (Lease& lease : leases_) lease.forget_read();
  count();
}

void HeldReads::add(const Client& client, std::string_view key, Lease lease) {
  if (!client_) client_ = client;
  keys_.push_back(hash_of(key));
  bytes_ += last_size_ = lease.size();
  leases_.push_back(std::move(lease));
}

void HeldReads::add_under(nb::handle lease, Extent range) {
  PyLease& holder = *nb::inst_ptr<PyLease>(lease);
  const Lease& held = holder.lease();
  if (!held.counted() || held.remaining() == Duration(0)) return;
  keys_.push_back(holder.key());
  bytes_ += last_size_ = std::min(range.length, held.size());
  read_under_.push_back({nb::borrow(lease), client::Pin(client::Internals::holding(held)), range});
  holder.begin_read();
}

void HeldReads::note_object(nb::handle value) {
  if (!empty() && value) objects_.push_back(nb::borrow(value));
}

void HeldReads::note_buffer(Bytes buffer) {
  const uint64_t size = std::min<uint64_t>(buffer.size(), std::exchange(last_size_, 0));
  if (size > 0) buffers_.push_back(buffer.first(size));
}

bool HeldReads::has_object_in_use() const {
  return std::ranges::any_of(objects_, [](nb::handle each) { return Py_REFCNT(each.ptr()) > 1; });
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
  for (const Under& each : std::exchange(read_under_, {})) each.holder().end_read(each.range);
}

}  // namespace leasehold::python
