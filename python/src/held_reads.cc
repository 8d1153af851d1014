#include "held_reads.h"

#include <absl/cleanup/cleanup.h>

#include "errors.h"
#include "gil.h"
#include "lease.h"

namespace leasehold::python {
namespace {

// Values on their way to the code that asked for them. The GIL guards it.
struct CallScope {
  void count() {
    if (handed) HeldReads(*std::exchange(handed, std::nullopt)).count();
  }

  std::optional<HeldReads> handed;
  bool cancelled = false;
};

thread_local CallScope* worker_scope = nullptr;
unsigned long main_thread = 0;
bool count_is_pending = false;

CallScope& main_scope() {
  static auto* const scope = new CallScope;  // It must not be destroyed after the interpreter.
  return *scope;
}

CallScope& this_scope() { return worker_scope != nullptr ? *worker_scope : main_scope(); }

void raise_if_interrupted() {
  if (PyErr_CheckSignals() != 0) throw nb::python_error();
  if (worker_scope != nullptr && worker_scope->cancelled) {
    PyErr_SetNone(nb::module_::import_("concurrent.futures").attr("CancelledError").ptr());
    throw nb::python_error();
  }
}

// The interpreter raises KeyboardInterrupt as a call returns, and drops its result. So a signal
// during the release, which is a system call, would lose the value. A pending call runs just after
// that check, and the next check comes when the result has been stored.
bool count_after_return() {
  const auto count = [](void* /*unused*/) {
    count_is_pending = false;
    main_scope().count();
    return 0;
  };
  if (PyThread_get_thread_ident() != main_thread) return false;
  count_is_pending = count_is_pending || Py_AddPendingCall(count, nullptr) == 0;
  return count_is_pending;
}

nb::object run_in(CallScope& scope, const nb::callable& function) {
  const absl::Cleanup leave = [outer = std::exchange(worker_scope, &scope)] {
    worker_scope = outer;
  };
  return function();
}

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
  bool later = false;
  do {  // A signal handler that is written in Python runs the pending call too soon.
    later = worker_scope != nullptr || count_after_return();
    raise_if_interrupted();
  } while (later && worker_scope == nullptr && !count_is_pending);
  count_earlier_reads();  // A callback or a signal handler may have made calls.
  later ? void(this_scope().handed.emplace(std::move(reads))) : reads.count();
}

void count_earlier_reads() { this_scope().count(); }

bool interrupted() { return Unlocked::inside() && !Unlocked::call_python(raise_if_interrupted); }

void bind_held_reads(nb::module_& module) {
  main_thread = nb::cast<unsigned long>(
      nb::module_::import_("threading").attr("main_thread")().attr("ident"));
  nb::class_<ReturnedReads>(module, "_ReturnedReads").def("count", &ReturnedReads::count);
  nb::class_<CallScope>(module, "_CallScope")
      .def(nb::init<>())
      .def("run", run_in)
      .def("cancel", [](CallScope& self) { self.cancelled = true; })
      .def("count", &CallScope::count)
      .def("give_back", [](CallScope& self) { self.handed.reset(); });
}

}  // namespace leasehold::python
