#include "loop_counts.h"

#include <absl/container/flat_hash_map.h>

#include "base/forks.h"
#include "client/own_reads.h"

namespace leasehold::python {
namespace {

namespace nb = nanobind;

class LoopCounts;

// The GIL guards these. They are never destroyed, since they must outlive the interpreter.
auto& by_loop = *new absl::flat_hash_map<const PyObject*, const LoopCounts*>;
nb::handle get_running_loop;

class LoopCounts {
 public:
  explicit LoopCounts(nb::handle loop) : loop_(loop.ptr()) { by_loop[loop_] = this; }
  LoopCounts(const LoopCounts&) = delete;
  LoopCounts& operator=(const LoopCounts&) = delete;
  ~LoopCounts() { close(); }

  // Another loop may have this one's address by now.
  void close() {
    if (const auto found = by_loop.find(loop_); found != by_loop.end() && found->second == this)
      by_loop.erase(found);
  }
  std::shared_ptr<void> share() const { return inherited() ? nullptr : shares_; }
  bool any() const { return !inherited() && shares_.use_count() > 1; }

 private:
  bool inherited() const { return forks_ != forks_so_far(); }

  const PyObject* const loop_;
  const uint64_t forks_ = forks_so_far();
  const std::shared_ptr<void> shares_ = std::make_shared<char>();
};

// Any destructor may get here, so it runs no Python code, and keeps an exception that is pending.
std::shared_ptr<void> share_of_running_loop() {
  if (Py_IsInitialized() == 0 || PyGILState_GetThisThreadState() == nullptr ||
      PyGILState_Check() == 0 || by_loop.empty())
    return nullptr;
  const nb::error_scope pending;
  const nb::object loop = nb::steal(PyObject_CallNoArgs(get_running_loop.ptr()));
  const auto found = by_loop.find(loop.ptr());
  return found != by_loop.end() ? found->second->share() : nullptr;
}

void make_loop_counts(LoopCounts* place, nb::handle loop) {
  if (!get_running_loop)
    get_running_loop = nb::getattr(nb::module_::import_("asyncio"), "_get_running_loop").release();
  new (place) LoopCounts(loop);
}

}  // namespace

void bind_loop_counts(nb::module_& module) {
  client::event_loop_of_this_thread = share_of_running_loop;
  nb::class_<LoopCounts>(module, "_LoopCounts")
      .def("__init__", make_loop_counts)
      .def("any", &LoopCounts::any)
      .def("close", &LoopCounts::close);
}

}  // namespace leasehold::python
