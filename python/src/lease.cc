#include "lease.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <nanobind/stl/string.h>

#include <algorithm>

#include "arguments.h"
#include "client/internals.h"
#include "errors.h"
#include "gil.h"
#include "hand_over.h"
#include "view.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

uint64_t size_of(uint64_t size) { return size; }
uint64_t size_of(const View& view) { return view.bytes().size(); }

// Gives convert(what read() gave). The read is forgotten unless that reaches the caller.
template <typename Read, typename Convert>
nb::object read_under(PyLease& self, uint64_t offset, Read read, Convert convert) {
  begin_call();
  HeldReads held;
  if (self.lease().counted()) held.add_under(nb::find(self), offset);
  auto got = unwrap(Unlocked::run(read));
  const Result<uint64_t> size = size_of(got);
  held.note_sizes({&size, 1});
  return hand_over(convert(std::move(got)), std::move(held));
}

nb::object read(PyLease& self) {
  nb::object bytes = new_bytes(self.lease().size());
  const MutableBytes target = contents(bytes);
  return read_under(
      self, 0, [&] { return self.lease().read_into(target); },
      [&](uint64_t) {
        self.note_value(bytes);
        return bytes;
      });
}

nb::object read_into(PyLease& self, nb::handle buffer, Strict<int64_t> offset) {
  const Buffer target = Buffer::to_write(buffer);
  const uint64_t start = to_unsigned(offset, "offset");
  return read_under(
      self, start, [&] { return self.lease().read_into(target.bytes(), start); },
      [](uint64_t size) { return nb::cast(size); });
}

void renew(PyLease& self) {
  unwrap(Unlocked::run([&] { return self.lease().renew(); }));
}

nb::bytes token(PyLease& self) {
  const std::string token = self.lease().token();
  return nb::bytes(token.data(), token.size());
}

nb::tuple address(PyLease& self) {
  nb::list extents;
  for (const Extent& extent : self.lease().address()) {
    extents.append(nb::make_tuple(extent.offset, extent.length));
  }
  return nb::tuple(extents);
}

double remaining(PyLease& self) {
  return std::chrono::duration<double>(self.lease().remaining()).count();
}

nb::object outcome(PyLease& self) {
  switch (self.lease().outcome()) {
    case ReadOutcome::kCounted:
      return nb::str("counted");
    case ReadOutcome::kTooLate:
      return nb::str("too_late");
    case ReadOutcome::kRefused:
      return nb::str("refused");
    case ReadOutcome::kUnconfirmed:
      return nb::str("unconfirmed");
    case ReadOutcome::kNone:
      break;
  }
  return nb::none();
}

// To end a pin may let go of the GIL, so no other thread must find it meanwhile.
std::optional<client::Pin> take(std::optional<client::Pin>& pin) {
  std::optional<client::Pin> taken;
  if (pin) taken.emplace(std::move(*pin));
  pin.reset();
  return taken;
}

bool says_to_discard(nb::handle raised) {
  return !raised.is_none() &&
         PyErr_GivenExceptionMatches(raised.ptr(), error_class("LeaseInvalid").ptr()) != 0;
}

std::string describe(PyLease& self) {
  return fmt::format("<leasehold.Lease on {} bytes at {}, {:.1f} s left>", self.lease().size(),
                     self.lease().node(), remaining(self));
}

}  // namespace

PyLease::PyLease(Lease lease, std::string_view key) : lease_(std::move(lease)), key_(key) {
  client::Internals::holding(lease_).holder_offers_reads = true;
}

nb::object PyLease::view() {
  nb::object view = read_under(
      *this, 0, [&] { return lease_.view(); },
      [](View made) { return nb::cast(PyView(std::move(made))); });
  if (!entered_) return view;
  nb::inst_ptr<PyView>(view)->owed_check = OwedCheck(lease_);
  std::vector<nb::object> in_use;
  for (const nb::object& old : views_) {
    if (Py_REFCNT(old.ptr()) > 1) {
      in_use.push_back(old);
    } else {
      owed_check_.take_over(nb::inst_ptr<PyView>(old)->owed_check);
    }
  }
  in_use.push_back(view);
  views_.swap(in_use);
  return view;
}

void PyLease::enter() {
  entered_ = true;
  client::Holding& holding = client::Internals::holding(lease_);
  if (lease_.counted() && lease_.remaining() > 0s && holding.core.options.release && !renewed_)
    renewed_.emplace(holding);
}

void PyLease::note_value(nb::handle value) {
  if (entered_ && lease_.counted()) value_ = nb::borrow(value);
}

void PyLease::prepare_release() {
  const std::optional<client::Pin> until_checked = take(renewed_);
  OwedCheck owed;
  const bool is_due = lease_.will_count() && lease_.outcome() == ReadOutcome::kNone;
  if (is_due) owed = owed_check_;
  for (const nb::object& each : views_) {
    PyView& view = *nb::inst_ptr<PyView>(each);
    if (!view.is_in_use()) owed.take_over(view.owed_check);
    if (is_due && view.owed_check) owed = view.owed_check;
  }
  owed.make();
}

bool PyLease::release() {
  absl::Cleanup if_the_check_fails = [&] { lease_.release(); };
  prepare_release();
  std::move(if_the_check_fails).Cancel();
  return lease_.release();
}

void PyLease::release_unread() {
  lease_.release_unread();
  take(renewed_);
}

void PyLease::abandon() {
  lease_.abandon();
  take(renewed_);
}

// One check covers every view, since they share a lease.
void PyLease::leave(nb::handle raised) {
  entered_ = false;
  const nb::object value = std::exchange(value_, {});
  const std::vector<nb::object> views = std::exchange(views_, {});
  absl::Cleanup let_go = [&] {
    for (const nb::object& view : views) nb::inst_ptr<PyView>(view)->close();
    take(renewed_);
    lease_.release();
  };
  OwedCheck owed = std::exchange(owed_check_, {});
  for (const nb::object& view : views) owed.take_over(nb::inst_ptr<PyView>(view)->owed_check);
  if (says_to_discard(raised)) lease_.forget_read();
  if (!is_checked_after(raised)) return;
  std::exchange(owed, {}).make();
  client::Holding& holding = client::Internals::holding(lease_);
  holding.counts_as_a_get = raised.is_none();
  std::move(let_go).Invoke();
  Counted counted;
  counted.note(holding, kAlone);
  if (raised.is_none() && !counted.uncounted.empty())
    raise_object(counted.uncounted[0].exception(value ? value : nb::none()));
}

void bind_lease(nb::module_& module) {
  nb::class_<PyLease>(module, "Lease", "Keeps one version of an object in place for its holder.")
      .def_prop_ro("token", token, "Opaque bytes for Client.release. A renewal changes them.")
      .def_prop_ro("node", [](PyLease& self) { return self.lease().node(); })
      .def_prop_ro("address", address, "The (offset, length) extents in the node's segment.")
      .def_prop_ro("size", [](PyLease& self) { return self.lease().size(); })
      .def_prop_ro("version", [](PyLease& self) { return self.lease().version(); })
      .def_prop_ro("remaining", remaining, "Seconds left; 0 once expired or released.")
      .def("read", read, "The verified bytes. Raises LeaseInvalid, and never takes a new lease.")
      .def("read_into", read_into, "buffer"_a.none(), "offset"_a = 0,
           "Reads a verified range, and gives the number of bytes read.")
      .def("view", &PyLease::view, "A read-only View, zero-copy on the node's host.")
      .def("renew", renew, "Starts the TTL again, on the same version.")
      .def("release", &PyLease::release,
           "Ends the lease, and waits only for a read to count. False if it came too late, or "
           "no node confirmed it. `outcome` says which.")
      .def_prop_ro(
          "outcome", outcome,
          "'counted', 'too_late', 'refused' or 'unconfirmed', or None if no count was due.")
      .def("release_unread", &PyLease::release_unread,
           "release(), but what was read does not count towards `reads`.")
      .def("abandon", &PyLease::abandon,
           "Forgets the lease without releasing it, as a crashed reader would.")
      .def("__repr__", describe)
      .def("__enter__",
           [](PyLease& self) {
             self.enter();
             return nb::find(self);
           })
      .def("__exit__", [](PyLease& self, const nb::args& raised) { self.leave(raised[0]); });
}

}  // namespace leasehold::python
