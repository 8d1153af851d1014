// A call of the client in three steps, so that it can be made or awaited:
//
//   Op(arguments...)       pins the arguments, with the GIL
//   op.run(client, gil)    calls the C++ client, without the GIL
//   op.finish()            makes the result or raises, with the GIL
//
// One that reads under leases also has held_reads(), which gives those of its result. A get's
// finish() gives null if it is to run again, and its note_call() is told how it was called. A write
// whose outcome depends on which keys exist has discarded(), for begin_call().
#pragma once

#include <nanobind/stl/unique_ptr.h>

#include <string>

#include "arguments.h"
#include "client.h"
#include "errors.h"
#include "hand_over.h"
#include "pending_call.h"

namespace leasehold::python {

// A call's `wait`, which counts from its first run.
class Wait {
 public:
  explicit Wait(double seconds) : whole_(to_duration(seconds, "wait")) {}

  Duration whole() const { return whole_; }
  Duration for_this_run() {
    if (whole_ <= Duration(0)) return whole_;
    const Time now = boot_time();
    began_ = std::min(began_, now);
    return std::max(whole_ - (now - began_), Duration(0));
  }

 private:
  Duration whole_;
  Time began_ = kNever;
};

template <typename Op>
Discarded discarded_by(const Op& op) {
  if constexpr (requires { op.discarded(); }) return op.discarded();
  return {};
}

template <typename Op, typename... Args>
void note_call(Op& op, const PyClient& self, Args... arguments) {
  if constexpr (requires { op.note_call(self, arguments...); }) op.note_call(self, arguments...);
}

// Handing over comes last, even after the operation's end, so that little can come between it and
// the caller.
template <typename Op>
nb::object finish(std::optional<Op>& op) {
  nb::object result = op->finish();
  if constexpr (requires { op->held_reads(); }) {
    HeldReads reads = op->held_reads();
    op.reset();
    return hand_over(std::move(result), std::move(reads));
  }
  return result;
}

template <typename Op, typename... Args>
nb::object call(const PyClient& self, StrictIfNumber<Args>... arguments) {
  std::optional<Op> op(std::in_place, arguments...);
  note_call<Op, Args...>(*op, self, arguments...);
  const auto run = [&](const Client& client) {
    op->run(client, Unlocked::call_python);
    return true;
  };
  for (;;) {
    self.run(run, discarded_by(*op));
    if (nb::object result = finish(op)) return result;
  }
}

template <typename Op, typename... Args>
std::unique_ptr<PendingCall> prepare(PyClient& self, StrictIfNumber<Args>... arguments) {
  struct Steps final : PendingCall::Steps {
    explicit Steps(Args... arguments) : op(std::in_place, arguments...) {}
    void run(const Client& client, WithGil with_gil) override { op->run(client, with_gil); }
    nb::object finish() override { return python::finish(op); }
    std::optional<Op> op;
  };
  auto steps = std::make_unique<Steps>(arguments...);
  note_call<Op, Args...>(*steps->op, self, arguments...);
  begin_call(Client(self.open()), discarded_by(*steps->op));
  return std::make_unique<PendingCall>(self.engine(), std::move(steps));
}

// Defines the method `name`, whose arguments are those of Op's constructor, and its twin for aio.
template <typename Op, typename... Args, typename... Extra>
void define(ClientClass& client, const char* name, const Extra&... extra) {
  client.def(name, call<Op, Args...>, extra...);
  client.def((std::string("_prepare_") + name).c_str(), prepare<Op, Args...>, extra...);
}

}  // namespace leasehold::python
