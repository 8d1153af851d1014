#include "held_reads.h"

#include <absl/cleanup/cleanup.h>

#include "call_site.h"
#include "errors.h"
#include "gil.h"
#include "lease.h"

namespace leasehold::python {
namespace {

// Values on their way to a coroutine. The GIL guards it.
struct CallScope {
  void count() {
    if (handed) HeldReads(*std::exchange(handed, std::nullopt)).count();
  }

  std::optional<HeldReads> handed;
  bool cancelled = false;
};

// Values on their way to the main thread's code. The interpreter runs signal handlers as a call
// returns, and drops its result if one raises. Pending calls run just after that, and the next such
// check comes when the result has been stored.
struct Returning {
  HeldReads reads;
  CallSite site;
};

thread_local CallScope* worker_scope = nullptr;
unsigned long main_thread = 0;
bool settling_is_pending = false;

bool on_main_thread() { return PyThread_get_thread_ident() == main_thread; }

std::vector<Returning>& returning() {
  static auto* const all = new std::vector<Returning>;  // It must outlive the interpreter.
  return *all;
}

bool settle_soon();

void settle() {
  for (Returning& each : std::exchange(returning(), {})) {
    const CallSite::Result result = each.site.result();
    if (result == CallSite::kUndecided && settle_soon()) {
      returning().push_back(std::move(each));
    } else if (result != CallSite::kDropped) {
      each.reads.count();
    }
  }
}

bool settle_soon() {
  const auto pending = [](void* /*unused*/) {
    settling_is_pending = false;
    settle();
    return 0;
  };
  settling_is_pending = settling_is_pending || Py_AddPendingCall(pending, nullptr) == 0;
  return settling_is_pending;
}

void raise_if_interrupted() {
  if (PyErr_CheckSignals() != 0) throw nb::python_error();
  if (worker_scope != nullptr && worker_scope->cancelled) {
    PyErr_SetNone(nb::module_::import_("concurrent.futures").attr("CancelledError").ptr());
    throw nb::python_error();
  }
}

template <typename Function>
nb::object run_in(CallScope& scope, const Function& function) {
  const absl::Cleanup leave = [outer = std::exchange(worker_scope, &scope)] {
    worker_scope = outer;
  };
  return function();
}

// A function in Python whose last call of a client gives its result. The interpreter may run signal
// handlers as it returns too, so its reads are handed over only then.
struct Getter {
  nb::object call(const nb::args& args, const nb::kwargs& kwargs) const {
    const auto run = [&] { return function(*args, **kwargs); };
    if (worker_scope != nullptr || !on_main_thread()) return run();
    count_earlier_reads();
    CallScope scope;
    nb::object result = run_in(scope, run);
    if (scope.handed) hand_over(*std::move(scope.handed));
    return result;
  }

  nb::handle function;  // Its __wrapped__ keeps it.
};

}  // namespace

HeldReads::~HeldReads() {
  for (const nb::object& lease : read_under_) nb::inst_ptr<PyLease>(lease)->lease().forget_read();
  for (Lease& lease : leases_) lease.forget_read();
  count();
}

void HeldReads::add(const Client& client, Lease lease) {
  if (!client_) client_ = client;
  leases_.push_back(std::move(lease));
}

void HeldReads::add_under(nb::handle lease) {
  if (nb::inst_ptr<PyLease>(lease)->lease().counted()) read_under_.push_back(nb::borrow(lease));
}

void HeldReads::count() {
  if (client_ && !leases_.empty()) client_->release_many(leases_);
  leases_.clear();
  read_under_.clear();
}

void ReturnedReads::add(const Client& client, std::string_view key, Version version) {
  client_ = client;
  keys_.emplace_back(key);
  versions_.push_back(version);
}

void ReturnedReads::count() {
  const std::optional<Client> client = std::exchange(client_, std::nullopt);
  if (!client) return;
  Unlocked::run([&] {
    const std::vector<std::string_view> keys(keys_.begin(), keys_.end());
    std::vector<std::vector<std::byte>> copies(keys.size());
    const auto place = [&](std::span<BufferRequest> requests) {
      for (BufferRequest& request : requests) {
        copies[request.index].resize(request.size);
        request.data = copies[request.index].data();
      }
    };
    std::vector<Maybe<Lease>> leases = client->get_leased(keys, place);
    for (size_t i = 0; i < leases.size(); ++i) {
      if (!leases[i].ok()) continue;
      std::optional<Lease>& lease = *leases[i];
      if (lease && lease->version() != versions_[i]) lease->forget_read();
    }
    return true;
  });
}

void hand_over(HeldReads reads) {
  if (reads.empty()) return;
  raise_if_interrupted();
  count_earlier_reads();  // A callback or a signal handler may have made calls.
  if (worker_scope != nullptr) {
    worker_scope->handed.emplace(std::move(reads));
  } else if (on_main_thread()) {
    CallSite site;  // Before the pending call, since it may collect garbage.
    settle_soon() ? returning().push_back({std::move(reads), std::move(site)}) : reads.count();
  } else {
    reads.count();
  }
}

void count_earlier_reads() {
  if (worker_scope != nullptr) return worker_scope->count();
  if (!returning().empty() && on_main_thread()) settle();
}

bool interrupted() { return Unlocked::inside() && !Unlocked::call_python(raise_if_interrupted); }

void bind_held_reads(nb::module_& module) {
  main_thread = nb::cast<unsigned long>(
      nb::module_::import_("threading").attr("main_thread")().attr("ident"));
  CallSite::learn_opcodes();
  nb::class_<ReturnedReads>(module, "_ReturnedReads").def("count", &ReturnedReads::count);
  nb::class_<Getter>(module, "_Getter", nb::dynamic_attr(), nb::is_weak_referenceable())
      .def("__call__", &Getter::call)
      .def("__get__", [](nb::handle self, const nb::args& /*owner*/) { return nb::borrow(self); })
      .def("__reduce__", [](nb::handle self) { return nb::getattr(self, "__qualname__"); });
  module.def("_getter", [](nb::handle function) {
    return nb::module_::import_("functools").attr("update_wrapper")(Getter{function}, function);
  });
  nb::class_<CallScope>(module, "_CallScope")
      .def(nb::init<>())
      .def("run", run_in<nb::callable>)
      .def("cancel", [](CallScope& self) { self.cancelled = true; })
      .def("count", &CallScope::count)
      .def("give_back", [](CallScope& self) { self.handed.reset(); });
}

}  // namespace leasehold::python
