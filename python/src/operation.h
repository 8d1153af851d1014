// A call of the client in three steps, so that it can be made or awaited:
//
//   Op(arguments...)       pins the arguments, with the GIL
//   op.run(client, gil)    calls the C++ client, without the GIL
//   op.finish()            makes the result or raises, with the GIL
//
// One that reads values also has held_reads(), which gives those of its result. One whose
// answer depends on which keys exist has looked_up(), for begin_call(). One that puts has
// was_refused() and put_again(client), for make_room().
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
  Keys looked_up() const { return key_.alone(); }

 private:
  Key key_;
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
  Keys looked_up() const { return keys_.keys(); }

 private:
  KeyList keys_;
  bool return_exceptions_;
  std::invoke_result_t<decltype(kMethod), Client, Keys> results_;
};

// How long a refused put waits for the room that its caller's reads have just given up.
inline constexpr Duration kWaitForOwnRoom = std::chrono::milliseconds(250);

inline constexpr auto kIsRefused = [](const auto& result) {
  return !result.ok() && result.error().code == Errc::kFull;
};

// Replaces each refusal among `results` with what put(the refused items) gives for it.
template <typename Item, typename Outcome, typename Put>
void put_refused(const std::vector<Item>& items, std::vector<Outcome>& results, Put put) {
  std::vector<Item> refused;
  for (size_t i = 0; i < items.size(); ++i) {
    if (kIsRefused(results[i])) refused.push_back(items[i]);
  }
  std::vector<Outcome> again = put(refused);
  auto next = again.begin();
  for (Outcome& result : results) {
    if (kIsRefused(result)) result = std::move(*next++);
  }
}

template <typename Op>
LookedUp looked_up_by(const Op& op) {
  if constexpr (requires { op.looked_up(); }) return op.looked_up();
  return Keys();
}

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

// The reads that this thread holds for aio.call may be what has kept a put out.
template <typename Op>
void try_again_in_own_room(const PyClient& self, Op& op) {
  if constexpr (requires { op.was_refused(); }) {
    if (!op.was_refused() || !make_room()) return;
    const Cancellable cancellable;
    self.run([&](const Client& client) {
      op.put_again(client);
      return true;
    });
  }
}

template <typename Op, typename... Args>
nb::object call(const PyClient& self, Args... arguments) {
  std::optional<Op> op(std::in_place, arguments...);
  const Cancellable cancellable;
  const auto run = [&](const Client& client) {
    op->run(client, Unlocked::call_python);
    return true;
  };
  self.run(run, looked_up_by(*op));
  try_again_in_own_room(self, *op);
  return finish(op);
}

template <typename Op, typename... Args>
std::unique_ptr<PendingCall> prepare(PyClient& self, Args... arguments) {
  struct Steps final : PendingCall::Steps {
    explicit Steps(PyClient& self, Args... arguments)
        : owner(nb::find(self)), op(std::in_place, arguments...) {}
    void run(const Client& client, WithGil with_gil) override { op->run(client, with_gil); }
    nb::object finish() override {
      try_again_in_own_room(*nb::inst_ptr<PyClient>(owner), *op);
      return python::finish(op);
    }
    nb::object owner;
    std::optional<Op> op;
  };
  auto steps = std::make_unique<Steps>(self, arguments...);
  begin_call(looked_up_by(*steps->op));
  return std::make_unique<PendingCall>(self.engine(), std::move(steps));
}

// Defines the method `name`, whose arguments are those of Op's constructor, and its twin for aio.
template <typename Op, typename... Args, typename... Extra>
void define(ClientClass& client, const char* name, const Extra&... extra) {
  client.def(name, call<Op, Args...>, extra...);
  client.def((std::string("_prepare_") + name).c_str(), prepare<Op, Args...>, extra...);
}

}  // namespace leasehold::python
