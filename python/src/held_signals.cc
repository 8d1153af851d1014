#include "held_signals.h"

#include <pthread.h>

#include <array>
#include <atomic>
#include <bitset>
#include <csignal>

#include "errors.h"
#include "gil.h"
#include "reminder.h"

namespace leasehold::python {
namespace {

// A signal may land on any thread.
std::atomic<bool> holding{false};
std::array<std::atomic<bool>, NSIG> arrived{};

// The GIL guards these.
std::array<struct sigaction, NSIG> displaced;  // The last real handler of each.
std::bitset<NSIG> is_displaced;
int holders = 0;  // While there is none, the result is on its way to the interpreter.
bool release_is_pending = false;
bool handler_is_due = false;  // A signal has just been sent again.
unsigned long main_thread = 0;
nb::handle handler_of;  // _signal.getsignal, which is never dropped.
Reminder* reminder = nullptr;

void hold_signal(int number) {
  arrived[number] = true;
  if (!holding && arrived[number].exchange(false)) PyErr_SetInterruptEx(number);
}

// A mask would not do: another thread would take the signal, and Python would still handle it here.
// system() ignores SIGINT while it runs, and then puts back what it found. So SIG_IGN is never
// saved, since to restore it later would last for good.
void displace_handlers() {
  struct sigaction hold = {};
  hold.sa_handler = hold_signal;
  hold.sa_flags = SA_ONSTACK | SA_RESTART;
  holding = true;
  for (int number = 1; number < NSIG; ++number) {
    const nb::object handler = own(PyObject_CallOneArg(handler_of.ptr(), nb::int_(number).ptr()));
    struct sigaction before = {};
    if (PyCallable_Check(handler.ptr()) == 0 || sigaction(number, nullptr, &before) != 0 ||
        before.sa_handler == SIG_IGN)
      continue;
    if (before.sa_handler != hold_signal) displaced[number] = before;
    is_displaced[number] = sigaction(number, &hold, nullptr) == 0;
  }
}

void restore_handlers() {
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction found = {};
    if (is_displaced[number] && sigaction(number, nullptr, &found) == 0 &&
        found.sa_handler == hold_signal)  // Any other is newer.
      sigaction(number, &displaced[number], nullptr);
  }
  is_displaced.reset();
  holding = false;
}

void run_handlers() {
  if (may_run_python(PyErr_CheckSignals) == 0) return;
  release_held_signals();
  throw nb::python_error();
}

// A signal that was sent again is handled at the interpreter's next check, which may come only
// after a call that blocks. This ends that call as the signal would have, by one that is ignored.
void wake_main_thread() {
  struct sigaction action = {};
  sigaction(SIGURG, nullptr, &action);
  if (action.sa_handler == SIG_DFL) {
    action = {};
    action.sa_handler = [](int /*number*/) {};
    sigaction(SIGURG, &action, nullptr);
  }
  pthread_kill(main_thread, SIGURG);
}

void on_reminder() {
  if (std::exchange(handler_is_due, false) && !holding) wake_main_thread();
  release_held_signals();
}

// The interpreter runs a pending call just after the signal handlers, unless it puts both off. It
// may then block in its next call for any length of time, and the reminder steps in.
void release_soon() {
  const auto pending = [](void* /*unused*/) {
    release_is_pending = false;
    release_held_signals();
    return 0;
  };
  release_is_pending = release_is_pending || Py_AddPendingCall(pending, nullptr) == 0;
  if (reminder != nullptr) reminder->set();
}

}  // namespace

HeldSignals::HeldSignals() {
  if (PyThread_get_thread_ident() != main_thread || Py_IsInitialized() == 0 || holders > 0) return;
  if (reminder == nullptr || reminder->inherited()) {
    reminder = nullptr;
    reminder = Reminder::start(on_reminder);
  }
  // A handler that runs here may make a call of its own, which releases the signals.
  do {
    release_held_signals();
    run_handlers();
    displace_handlers();
    run_handlers();  // Of the few signals that came in between.
  } while (!holding);
  ++holders;
  is_holding_ = true;
}

HeldSignals::~HeldSignals() {
  if (!is_holding_ || holders == 0) return;
  --holders;
  if (PyOS_InterruptOccurred() != 0) arrived[SIGINT] = true;  // As by _thread.interrupt_main().
  release_soon();
}

void release_held_signals() {
  if (holders > 0 || !holding) return;
  if (reminder != nullptr) reminder->dismiss();
  restore_handlers();
  for (int number = 1; number < NSIG; ++number) {
    if (!arrived[number] || !arrived[number].exchange(false)) continue;
    kill(getpid(), number);
    handler_is_due = true;
    if (reminder != nullptr) reminder->set();
  }
}

// Whichever thread forks is the child's main thread.
void follow_main_thread() {
  handler_of = nb::getattr(nb::module_::import_("_signal"), "getsignal").release();
  main_thread = nb::cast<unsigned long>(
      nb::module_::import_("threading").attr("main_thread")().attr("ident"));
  pthread_atfork(nullptr, nullptr, [] {
    main_thread = PyThread_get_thread_ident();
    holders = 0;
    release_is_pending = handler_is_due = false;
    restore_handlers();
    for (std::atomic<bool>& each : arrived) each = false;  // Those are the parent's.
  });
}

}  // namespace leasehold::python
