// Client.get_each, whose iterator counts each read in the step that gives its value.
#include <absl/cleanup/cleanup.h>

#include "client/reads/arrivals.h"
#include "held_signals.h"
#include "operation.h"
#include "used_up.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;
using client::Arrivals;

class PyArrivals {
 public:
  PyArrivals(std::shared_ptr<Arrivals> arrivals, Duration wait, bool return_exceptions)
      : arrivals_(std::move(arrivals)), wait_(wait), return_exceptions_(return_exceptions) {}
  PyArrivals(const PyArrivals&) = delete;
  PyArrivals& operator=(const PyArrivals&) = delete;
  ~PyArrivals() { close(); }

  const std::shared_ptr<Arrivals>& arrivals() const { return arrivals_; }
  bool ended() const { return !arrivals_ || arrivals_->ended(); }

  nb::object next() {
    for (begin_call();;) {
      if (nb::object item = take(); !item.is_none()) return item;
      if (ended()) {
        close();
        throw nb::stop_iteration();
      }
      const Cancellable cancellable;
      unwrap(Unlocked::run([arrivals = arrivals_] { return arrivals->wait(); }));
    }
  }

  // The next (index, result), or None if none is ready.
  nb::object take() {
    for (const std::shared_ptr<Arrivals> arrivals = arrivals_; arrivals;) {
      std::optional<Arrivals::Arrival> arrival = arrivals->take();
      if (!arrival) break;
      absl::Cleanup unless_given = [&] {
        if (arrival->lease.ok() && *arrival->lease) (*arrival->lease)->forget_read();
        arrivals->get_again(arrival->index);
      };
      const HeldSignals held;  // No step can be repeated, whether it counts a read or not.
      nb::object item = item_of(*arrivals, *arrival);
      if (!item) continue;
      std::move(unless_given).Cancel();
      arrivals->note_given();
      if (const nb::object result = item[1]; !return_exceptions_ && is_error(result))
        raise_object(result);
      return item;
    }
    return nb::none();
  }

  void close() {
    if (!arrivals_) return;
    Unlocked::run([arrivals = std::move(arrivals_)]() mutable {
      std::exchange(arrivals, nullptr)->stop();
      return true;
    });
  }

 private:
  // Null if its read came too late to count.
  nb::object item_of(const Arrivals& arrivals, Arrivals::Arrival& arrival) const {
    const std::string_view key = arrivals.key(arrival.index);
    Maybe<Lease>& lease = arrival.lease;
    hide_used_up({&key, 1}, {&lease, 1}, wait_);
    if (!lease.ok()) return nb::make_tuple(arrival.index, make_exception(lease.error()));
    if (!*lease) return nb::make_tuple(arrival.index, nb::none());
    nb::object value = new_bytes(arrival.value.size());
    std::ranges::copy(as_bytes(arrival.value), contents(value).begin());
    nb::object item = nb::make_tuple(arrival.index, std::move(value));
    if (!(*lease)->will_count()) return item;
    HeldReads reads;
    reads.add(arrivals.client(), std::string(key), *std::exchange(*lease, std::nullopt), kNowhere);
    if (leave_to_function(item, reads)) return item;
    const Counted counted = reads.count();
    if (counted.uncounted.empty()) return item;
    if (counted.uncounted[0].is_late()) return {};
    return nb::make_tuple(arrival.index, counted.uncounted[0].exception(item[1]));
  }

  std::shared_ptr<Arrivals> arrivals_;  // Null once closed.
  Duration wait_;
  bool return_exceptions_;
};

std::unique_ptr<PyArrivals> get_each(const PyClient& self, nb::handle given, Strict<double> seconds,
                                     bool return_exceptions) {
  const KeyList keys(to_ordered_tuple(given, "keys"));
  const Duration wait = to_duration(seconds, "wait");
  return std::make_unique<PyArrivals>(
      unwrap(self.run([&](const Client& c) { return Arrivals::begin(c, keys.keys(), wait); })),
      wait, return_exceptions);
}

// It takes nothing, so a cancellation loses nothing.
class AwaitArrival {
 public:
  explicit AwaitArrival(nb::handle iterator)
      : arrivals_(nb::cast<PyArrivals&>(iterator).arrivals()) {}
  void run(const Client& /*client*/, WithGil /*with_gil*/) {
    if (arrivals_) result_ = arrivals_->wait();
  }
  nb::object finish() {
    unwrap(std::move(result_));
    return nb::none();
  }

 private:
  std::shared_ptr<Arrivals> arrivals_;
  Result<> result_;
};

}  // namespace

void bind_get_each(nb::module_& module, ClientClass& client) {
  nb::class_<PyArrivals>(module, "Arrivals", "Gives (index, result) for each key, as they finish.")
      .def("__iter__", [](nb::handle self) { return nb::borrow(self); })
      .def("__next__", &PyArrivals::next)
      .def("close", &PyArrivals::close, "Stops. The keys that it has not given stay unread.")
      .def("__enter__", [](nb::handle self) { return nb::borrow(self); })
      .def("__exit__", [](PyArrivals& self, const nb::args& /*raised*/) { self.close(); })
      .def("_take", &PyArrivals::take)
      .def("_ended", &PyArrivals::ended);
  client.def(
      "get_each", get_each, "keys"_a, nb::kw_only(), "wait"_a = 0.0, "return_exceptions"_a = false,
      "get() for each key, as an iterator of (index, result) in the order that they finish.");
  define<AwaitArrival, nb::handle>(client, "_await_arrival", "arrivals"_a);
}

}  // namespace leasehold::python
