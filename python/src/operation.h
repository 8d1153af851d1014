// A call of the client in three steps, so that it can be made or awaited:
//
//   Op(arguments...)       pins the arguments, with the GIL
//   op.run(client, gil)    calls the C++ client, without the GIL
//   op.finish()            makes the result or raises, with the GIL
//
// One that reads values also has held_reads(), which gives those of its result. One that
// changes nothing has looked_up(), for begin_call().
#pragma once

#include <nanobind/stl/unique_ptr.h>

#include <string>

#include "arguments.h"
#include "client.h"
#include "errors.h"
#include "hand_over.h"
#include "pending_call.h"

namespace leasehold::python {

// A method of Client that takes a key or a prefix and nothing else.
template <auto kMethod>
class OnKey {
 public:
  explicit OnKey(nb::handle key) : key_(key) {}
  void run(const Client& client, WithGil /*with_gil*/) { result_ = (client.*kMethod)(key_.text()); }
  nb::object finish() { return nb::cast(unwrap(std::move(result_))); }

 protected:
  Key key_;

 private:
  std::invoke_result_t<decltype(kMethod), Client, std::string_view> result_;
};

// A method of Client that takes many keys and nothing else.
template <auto kMethod>
class OnKeys {
 public:
  OnKeys(nb::handle keys, bool return_exceptions)
      : keys_(keys), return_exceptions_(return_exceptions) {}
  void run(const Client& client, WithGil /*with_gil*/) {
    results_ = (client.*kMethod)(keys_.keys());
  }
  nb::object finish() { return unwrap_batch(std::move(results_), return_exceptions_, kCast); }

 protected:
  KeyList keys_;

 private:
  bool return_exceptions_;
  std::invoke_result_t<decltype(kMethod), Client, Keys> results_;
};

// Handing over comes last, even after the operation's end, so that little can come between it and
// the caller.
template <typename Op>
nb::object finish(std::optional<Op>& op) {
  nb::object result = op->finish();
  if constexpr (requires { op->held_reads(); }) {
    HeldReads reads = op->held_reads();
    op.reset();
    hand_over(std::move(reads));
  }
  return result;
}

template <typename Op, typename... Args>
nb::object call(const PyClient& self, Args... arguments) {
  std::optional<Op> op(std::in_place, arguments...);
  std::optional<Keys> looked_up;
  if constexpr (requires { op->looked_up(); }) looked_up = op->looked_up();
  const auto run = [&](const Client& client) {
    op->run(client, Unlocked::call_python);
    return true;
  };
  self.run(run, looked_up);
  return finish(op);
}

template <typename Op, typename... Args>
std::unique_ptr<PendingCall> prepare(PyClient& self, Args... arguments) {
  struct Steps final : PendingCall::Steps {
    explicit Steps(Args... arguments) : op(std::in_place, arguments...) {}
    void run(const Client& client, WithGil with_gil) override { op->run(client, with_gil); }
    nb::object finish() override { return python::finish(op); }
    std::optional<Op> op;
  };
  begin_call();
  return std::make_unique<PendingCall>(self.engine(), std::make_unique<Steps>(arguments...));
}

// Defines the method `name`, whose arguments are those of Op's constructor, and its twin for aio.
template <typename Op, typename... Args, typename... Extra>
void define(ClientClass& client, const char* name, const Extra&... extra) {
  client.def(name, call<Op, Args...>, extra...);
  client.def((std::string("_prepare_") + name).c_str(), prepare<Op, Args...>, extra...);
}

}  // namespace leasehold::python
