// A call of the client in three steps, so that it can be made or awaited:
//
//   Op(arguments...)       pins the arguments, with the GIL
//   op.run(client, gil)    calls the C++ client, without the GIL
//   op.finish()            makes the result or raises, with the GIL
#pragma once

#include <absl/functional/function_ref.h>

#include "arguments.h"
#include "client.h"
#include "errors.h"

namespace leasehold::python {

// Has a callback run with the GIL. False if it raised, or was not run, which ends the call.
using WithGil = absl::FunctionRef<bool(absl::FunctionRef<void()>)>;

// A method of Client that takes a key or a prefix and nothing else.
template <auto kMethod>
class OnKey {
 public:
  explicit OnKey(nb::handle key) : key_(key) {}
  void run(const Client& client, WithGil /*with_gil*/) { result_ = (client.*kMethod)(key_.text()); }
  nb::object finish() { return nb::cast(unwrap(std::move(result_))); }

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

 private:
  KeyList keys_;
  bool return_exceptions_;
  std::invoke_result_t<decltype(kMethod), Client, Keys> results_;
};

template <typename Op, typename... Args>
nb::object call(const PyClient& self, Args... arguments) {
  Op op(arguments...);
  self.run([&](const Client& client) {
    op.run(client, Unlocked::call_python);
    return true;
  });
  return op.finish();
}

// Defines the method `name`, whose arguments are those of Op's constructor.
template <typename Op, typename... Args, typename... Extra>
void define(ClientClass& client, const char* name, const Extra&... extra) {
  client.def(name, call<Op, Args...>, extra...);
}

}  // namespace leasehold::python
