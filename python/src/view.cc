#include "view.h"

#include <array>

#include "client/internals.h"
#include "client/reads/read.h"
#include "errors.h"
#include "gil.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

void check_view(View view) {
  unwrap(Unlocked::run([&] { return view.check(); }));
}

int get_buffer(PyObject* self, Py_buffer* buffer, int flags) {
  buffer->obj = nullptr;
  try {
    nb::cast<PyView&>(nb::handle(self)).fill(buffer, flags);
    return 0;
  } catch (nb::python_error& error) {
    error.restore();
  } catch (const std::exception& error) {
    PyErr_SetString(PyExc_BufferError, error.what());
  }
  return -1;
}

// NumPy holds on to an export only if the exporter's type has this slot.
void release_buffer(PyObject* /*self*/, Py_buffer* /*buffer*/) {}

nb::object memory_of(nb::handle self) { return own(PyMemoryView_FromObject(self.ptr())); }

}  // namespace

struct OwedCheck::State {
  explicit State(client::Holding& held) : holding(held), pin(held) {}

  client::Holding& holding;
  client::Pin pin;
};

OwedCheck::OwedCheck(const Lease& lease) {
  client::Holding& holding = client::Internals::holding(lease);
  if (!holding.core.inherited()) state_ = std::make_shared<State>(holding);
}

void OwedCheck::make() const {
  if (state_) unwrap(Unlocked::run([&] { return client::check_views(state_->holding); }));
}

// Bad bytes may be what caused an Exception. KeyboardInterrupt and its like pass untouched.
bool is_checked_after(nb::handle raised) {
  return raised.is_none() || PyErr_GivenExceptionMatches(raised.ptr(), PyExc_Exception) != 0;
}

const View& PyView::open() const {
  if (!view_) {
    PyErr_SetString(PyExc_ValueError, "the view is closed");
    throw nb::python_error();
  }
  return *view_;
}

void PyView::check() const { check_view(open()); }

void PyView::close() {
  if (std::exchange(view_, std::nullopt) && !is_in_use()) owed_check = {};
}

void PyView::leave(nb::handle raised) {
  std::optional<View> view = std::exchange(view_, std::nullopt);
  if (!view || !is_checked_after(raised)) return;
  if (!is_in_use()) owed_check = {};
  check_view(*std::move(view));
}

void PyView::fill(Py_buffer* buffer, int flags) {
  // The export's owner is a second view, which nobody closes. torch.frombuffer ends the export at
  // once and keeps only that owner.
  const nb::object owner = nb::cast(PyView(open()));
  if (!exports_) exports_ = std::make_shared<bool>();
  nb::inst_ptr<PyView>(owner)->exports_ = exports_;
  const Bytes bytes = open().bytes();
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the export is marked read-only.
  auto* data = const_cast<std::byte*>(bytes.data());
  if (PyBuffer_FillInfo(buffer, owner.ptr(), data, std::ssize(bytes), /*readonly=*/1, flags) != 0) {
    throw nb::python_error();
  }
  // np.ndarray(buffer=view), known by this request, keeps neither the export nor its owner.
  if ((flags & PyBUF_ANY_CONTIGUOUS) == PyBUF_ANY_CONTIGUOUS) until_destroyed_ = view_;
}

void bind_view(nb::module_& module) {
  static const std::array<PyType_Slot, 3> kSlots{{
      {Py_bf_getbuffer, reinterpret_cast<void*>(get_buffer)},
      {Py_bf_releasebuffer, reinterpret_cast<void*>(release_buffer)},
      {0, nullptr},
  }};
  nb::class_<PyView>(module, "View", nb::type_slots(kSlots.data()),
                     "An object's bytes, read-only. Its lease is renewed while it is open.")
      .def_prop_ro("zero_copy", [](const PyView& self) { return self.open().zero_copy(); })
      .def_prop_ro("closed", &PyView::closed)
      .def("check", &PyView::check, "Raises LeaseInvalid unless the bytes have been right so far.")
      .def("close", &PyView::close, "Lets go, without a check. Arrays made from it stay valid.")
      .def("_forget_read",
           [](const PyView& self) {
             if (!self.closed()) self.open().forget_read();
           })
      .def("tobytes", [](nb::handle self) { return own(PyBytes_FromObject(self.ptr())); })
      .def("__len__", [](const PyView& self) { return self.open().bytes().size(); })
      .def("__getitem__",
           [](nb::handle self, nb::handle index) -> nb::object { return memory_of(self)[index]; })
      .def(
          "__eq__", [](nb::handle self, nb::handle other) { return memory_of(self).equal(other); },
          "other"_a.none())
      .def("__enter__", [](nb::handle self) { return nb::borrow(self); })
      .def("__exit__", [](PyView& self, const nb::args& raised) { self.leave(raised[0]); });
}

}  // namespace leasehold::python
