#include "returning.h"

#include <pthread.h>

#include <list>
#include <memory>

#include "call_site.h"
#include "exception_watch.h"
#include "reminder.h"

namespace leasehold::python {
namespace {

namespace nb = nanobind;

struct Returning {
  HeldReads reads;
  CallSite site;
};

// The GIL guards these. The list is never destroyed, since it must outlive the interpreter.
std::list<Returning>& returning = *new std::list<Returning>;
unsigned long main_thread = 0;
bool count_is_pending = false;
Reminder* reminder = nullptr;

void remind() {
  if (reminder != nullptr) reminder->set();
}

// The interpreter runs a pending call just after the signal handlers, unless it puts both off. It
// may then block in its next call for any length of time, and the reminder steps in.
void count_soon() {
  const auto pending = [](void* /*unused*/) {
    count_is_pending = false;
    count_arrived_reads();
    return 0;
  };
  count_is_pending = count_is_pending || Py_AddPendingCall(pending, nullptr) == 0;
  remind();
}

// Python code may run in `is_settled`, and come here again.
template <typename Predicate>
void settle(Predicate is_settled) {
  if (returning.empty()) return;
  std::list<Returning> taken = std::exchange(returning, {});
  taken.remove_if(is_settled);
  returning.splice(returning.end(), taken);
  // Not by another pending call: under a profiler, 3.11 would run them for ever.
  if (!returning.empty()) return remind();
  stop_watching_exceptions();
  if (reminder != nullptr) reminder->dismiss();
}

void give_back_dropped(nb::handle type) noexcept {
  settle([&](const Returning& each) { return each.site.is_cut_off_by(type); });
}

}  // namespace

void count_on_return(HeldReads reads) {
  // Only the main thread runs signal handlers, and not while the interpreter is ending.
  if (PyThread_get_thread_ident() != main_thread || Py_IsInitialized() == 0) return reads.count();
  if (reminder == nullptr || reminder->inherited()) {
    reminder = nullptr;
    reminder = Reminder::start(count_arrived_reads);
  }
  if (PyErr_CheckSignals() != 0) throw nb::python_error();
  count_arrived_reads();  // A callback or a signal handler may have made calls.
  CallSite site;
  if (site.is_seamless() || !watch_exceptions(give_back_dropped)) return reads.count();
  returning.push_back({std::move(reads), std::move(site)});
  count_soon();
}

void count_arrived_reads() {
  settle([](Returning& each) {
    if (!each.site.has_received()) return false;
    each.reads.count();
    return true;
  });
}

// The reminder cannot run at exit. Whichever thread forks is the child's main thread.
void follow_main_thread() {
  nb::module_::import_("atexit").attr("register")(nb::cpp_function(count_arrived_reads));
  main_thread = nb::cast<unsigned long>(
      nb::module_::import_("threading").attr("main_thread")().attr("ident"));
  pthread_atfork(nullptr, nullptr, [] {
    main_thread = PyThread_get_thread_ident();
    count_is_pending = false;
    std::construct_at(&returning);  // Those are the parent's to count.
  });
}

}  // namespace leasehold::python
