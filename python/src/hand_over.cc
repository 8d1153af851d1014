#include "hand_over.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include "client/reads/own_reads.h"
#include "errors.h"
#include "function_reads.h"
#include "gil.h"
#include "held_signals.h"
#include "used_up.h"

namespace leasehold::python {
namespace {

thread_local CallScope* worker_scope = nullptr;

// What every call runs first, while anyone wants that. The GIL guards it.
struct {
  nb::handle function;  // It is never dropped.
  int wanted = 0;
} prelude;

void before_each_call(nb::handle function, bool wanted) {
  if (!prelude.function) prelude.function = function.inc_ref();
  prelude.wanted += wanted ? 1 : -1;
}

// No signal handler may run meanwhile, since its exception would drop values that have counted.
void await_counts_without_gil(absl::FunctionRef<void()> wait) {
  if (Py_IsInitialized() == 0 || Unlocked::inside() || PyGILState_GetThisThreadState() == nullptr ||
      PyGILState_Check() == 0)
    return wait();
  Unlocked::run([&] {
    wait();
    return true;
  });
}

void raise_if_interrupted() {
  if (may_run_python(PyErr_CheckSignals) != 0) throw nb::python_error();
  if (worker_scope != nullptr) worker_scope->raise_if_cancelled();
}

nb::object run_in(CallScope& scope, nb::handle function) {
  const absl::Cleanup leave = [outer = std::exchange(worker_scope, &scope)] {
    worker_scope = outer;
  };
  const absl::Cleanup forget = [&] { scope.note_end(); };
  return call_back(function);
}

// It takes the result out of its list itself, so that no instruction lies between the two steps.
nb::object finish_scope(CallScope& scope, const nb::list& results) {
  nb::object result = results.attr("pop")();
  raise_if_stopped(scope.as_inner_call());
  return hand_over(result, scope.take_reads_of(result));
}

// The function has had the values, as if it had raised outside aio.call.
void fail_scope(CallScope& scope) {
  HeldReads reads = scope.take_reads_of(nb::none());
  raise_if_stopped(scope.as_inner_call());
  if (!scope.has_refused()) count_or_hold(nb::none(), std::move(reads));
}

// A function in Python that only describes a get_many(), as a functools.partial. The get is made
// from here, so that its values go straight to the function's caller.
struct Getter {
  nb::object call(const nb::args& args, const nb::kwargs& kwargs) const {
    const nb::object get = own(
        may_run_python([&] { return PyObject_Call(function.ptr(), args.ptr(), kwargs.ptr()); }));
    const nb::object values = call_back(get);
    return alone ? nb::object(values[0]) : values;
  }

  nb::handle function;  // Its __wrapped__ keeps it.
  bool alone;           // It has one key, and gives that key's value.
};

nb::object make_getter(nb::handle function, bool alone) {
  return nb::module_::import_("functools")
      .attr("update_wrapper")(Getter{function, alone}, function);
}

}  // namespace

CallScope* current_scope() { return worker_scope; }

bool leave_to_function(nb::handle result, HeldReads& reads) {
  if (worker_scope == nullptr) return false;
  worker_scope->raise_if_cancelled();
  if (worker_scope->holds_reads()) worker_scope->hold(result, std::move(reads));
  return worker_scope->holds_reads();
}

nb::object hand_over(nb::object result, HeldReads reads) {
  if (reads.empty() || leave_to_function(result, reads)) return result;
  const HeldSignals held;
  return count_for(std::move(result), std::move(reads));
}

void count_or_hold(nb::object results, HeldReads reads) {
  if (!reads.empty() && !leave_to_function(results, reads)) reads.count().take_values_out(results);
}

Uncancellable::Uncancellable() : scope_(std::exchange(worker_scope, nullptr)) {}
Uncancellable::~Uncancellable() { worker_scope = scope_; }

void begin_call() {
  release_held_signals();
  if (worker_scope != nullptr) worker_scope->begin_call();
}

void begin_call(const Client& client, const Discarded& discarded) {
  if (prelude.wanted > 0) call_back(prelude.function);
  begin_call();
  if (worker_scope != nullptr) worker_scope->note_use_of(client);
  if (discarded.replaced) return refuse_if_used_up(client, discarded.keys);
  if (worker_scope != nullptr) worker_scope->count_used_up(client, discarded);
}

void stop_with_outer_call(InnerCall& call, std::function<void()> stop) {
  if (worker_scope != nullptr) worker_scope->adopt(call, std::move(stop));
}

void raise_if_stopped(const InnerCall& call) {
  if (!call.stopped()) return;
  if (worker_scope != nullptr) worker_scope->raise_if_cancelled();
  raise_cancelled();
}

Cancellable::Cancellable() {
  rpc::this_thread.cancelled = worker_scope != nullptr ? worker_scope->cancellation() : nullptr;
}

bool interrupted() { return Unlocked::inside() && !Unlocked::call_python(raise_if_interrupted); }

void bind_hand_over(nb::module_& module) {
  follow_main_thread();
  client::around_awaiting_counts = await_counts_without_gil;
  pthread_atfork(nullptr, nullptr, [] { worker_scope = nullptr; });  // Nothing awaits a child.
  nb::class_<Getter>(module, "_Getter", nb::dynamic_attr(), nb::is_weak_referenceable())
      .def("__call__", &Getter::call)
      .def("__get__", [](nb::handle self, const nb::args& /*owner*/) { return nb::borrow(self); })
      .def("__reduce__", [](nb::handle self) { return nb::getattr(self, "__qualname__"); });
  module.def("_getter", [](nb::handle function) { return make_getter(function, true); })
      .def("_batch_getter", [](nb::handle function) { return make_getter(function, false); });
  module.def("_before_each_call", before_each_call);
  struct Block {
    std::optional<rpc::OwnSteps> steps;
  };
  nb::class_<Block>(module, "_OwnSteps")
      .def(nb::init<>())
      .def("__enter__", [](Block& self) { self.steps.emplace(); })
      .def("__exit__", [](Block& self, const nb::args& /*raised*/) { self.steps.reset(); });
  nb::class_<CallScope>(module, "_CallScope")
      .def(nb::init<bool, bool>())
      .def("begin",
           [](CallScope& self) {
             if (worker_scope != nullptr) self.begin_under(*worker_scope);
           })
      .def("run", run_in)
      .def("cancel", &CallScope::cancel)
      .def("drop_error", &CallScope::drop_error)
      .def("fail", fail_scope)
      .def("finish", finish_scope);
}

}  // namespace leasehold::python
