#include "exception_watch.h"

#include "errors.h"

namespace leasehold::python {
namespace {

OnException on_exception = nullptr;

#if PY_VERSION_HEX < 0x030C0000

thread_local Py_tracefunc displaced = nullptr;

int trace(PyObject* owner, PyFrameObject* frame, int event, PyObject* detail) {
  const Py_tracefunc next = displaced;
  if (on_exception != nullptr && event == PyTrace_EXCEPTION)
    on_exception(PyTuple_GET_ITEM(detail, 0));
  if (on_exception == nullptr) PyThreadState_Get()->c_tracefunc = next;
  return next != nullptr ? next(owner, frame, event, detail) : 0;
}

// PyEval_SetTrace would run audit hooks, and swallow a Ctrl-C that came in one.
bool install_hook() {
  PyThreadState& thread = *PyThreadState_Get();
  if (thread.c_tracefunc != trace) displaced = std::exchange(thread.c_tracefunc, trace);
  return true;
}

// Once lines are being traced, only a return from trace() can turn that off.
void remove_hook() {
  PyThreadState& thread = *PyThreadState_Get();
  if (thread.c_tracefunc == trace && thread.cframe->use_tracing == 0)
    thread.c_tracefunc = displaced;
}

#else

// Its arguments are the code, the instruction and the exception.
PyObject* on_raise(PyObject* /*self*/, PyObject* const* arguments, Py_ssize_t count) {
  if (on_exception != nullptr && count == 3) on_exception(nb::handle(arguments[2]).type());
  return nb::none().release().ptr();
}

bool install_hook() {
  static bool installed = false;
  static PyMethodDef definition{
      "on_raise", reinterpret_cast<PyCFunction>(reinterpret_cast<void*>(on_raise)), METH_FASTCALL};
  for (const int tool : {4, 3}) {  // The others are meant for debuggers, profilers and the like.
    if (installed) break;
    const nb::handle monitoring = PySys_GetObject("monitoring");
    if (!monitoring || !monitoring.attr("get_tool")(tool).is_none()) continue;
    const nb::object event = monitoring.attr("events").attr("RAISE");
    monitoring.attr("register_callback")(tool, event, own(PyCFunction_New(&definition, nullptr)));
    monitoring.attr("use_tool_id")(tool, "leasehold");
    monitoring.attr("set_events")(tool, event);
    installed = true;
  }
  return installed;
}

// It stays, since each change of events has the interpreter look at all code again.
void remove_hook() {}

#endif

}  // namespace

bool watch_exceptions(OnException callback) {
  if (!install_hook()) return false;
  on_exception = callback;
  return true;
}

void stop_watching_exceptions() {
  on_exception = nullptr;
  remove_hook();
}

}  // namespace leasehold::python
