#include "readers.h"

#include "errors.h"
#include "gil.h"
#include "hand_over.h"

namespace leasehold::python {
namespace {

// The GIL guards these, and they are never dropped.
struct {
  nb::handle get_running_loop;  // Null until the program has imported asyncio.
  nb::handle reader_of_current;
  nb::handle on_lease;
} tasks;

auto& listed_leases() {
  static auto* const leases = new absl::btree_set<std::pair<client::Reader, ListedLease*>>;
  return *leases;
}

bool is_in_loop() {
  if (!tasks.get_running_loop) {
    static PyObject* const name = PyUnicode_InternFromString("asyncio");
    const nb::handle asyncio = PyDict_GetItem(PyImport_GetModuleDict(), name);
    if (!asyncio || !nb::hasattr(asyncio, "current_task")) return false;
    tasks.get_running_loop = nb::getattr(asyncio, "_get_running_loop").release();
  }
  return !call_back(tasks.get_running_loop).is_none();
}

ListedLease* any_lease_of(client::Reader reader) {
  const auto found = listed_leases().lower_bound({reader, nullptr});
  return found != listed_leases().end() && found->first == reader ? found->second : nullptr;
}

void pass_leases(client::Reader from, client::Reader to) {
  if (to == 0) to = reader_outside_tasks();
  if (from == to) return;
  while (ListedLease* const lease = any_lease_of(from)) lease->pass_to(to);
}

void leave_leases(client::Reader reader) {
  for (auto each = listed_leases().lower_bound({reader, nullptr});
       each != listed_leases().end() && each->first == reader; ++each)
    each->second->leave_unclaimed();
}

}  // namespace

client::Reader reader_of_task() {
  return is_in_loop() ? nb::cast<client::Reader>(call_back(tasks.reader_of_current)) : 0;
}

ListedLease::ListedLease(client::Holding& holding) : holding_(holding) {
  listed_leases().insert({holding_.reader(), this});
}

ListedLease::~ListedLease() { listed_leases().erase({holding_.reader(), this}); }

void ListedLease::pass_to(client::Reader reader) {
  listed_leases().erase({holding_.reader(), this});
  holding_.pass_to(reader);
  listed_leases().insert({reader, this});
  is_unclaimed_ = false;
}

void ListedLease::note_use() {
  if (!is_unclaimed_) return;
  pass_to(reader_of_caller());
  note_lease_of_task();
}

void note_lease_of_task() {
  if (is_in_loop()) call_back(tasks.on_lease);
}

const std::shared_ptr<AwaitedHere::Calls>& AwaitedHere::of_this_thread() {
  static thread_local const auto calls = std::make_shared<Calls>();
  return calls;
}

void AwaitedHere::begin(client::Reader reader) {
  const Lock lock(calls_->mutex);
  ++calls_->by_reader[reader_ = reader];
}

void AwaitedHere::end() {
  if (reader_ == 0) return;
  const Lock lock(calls_->mutex);
  if (--calls_->by_reader[reader_] == 0) calls_->by_reader.erase(reader_);
  reader_ = 0;
}

bool AwaitedHere::has(client::Reader reader) {
  Calls& calls = *of_this_thread();
  const Lock lock(calls.mutex);
  return calls.by_reader.contains(reader);
}

void bind_readers(nb::module_& module) {
  client::is_stalled = AwaitedHere::has;
  module.def("_new_reader", client::new_reader)
      .def("_leave_leases", leave_leases)
      .def("_has_leases", [](client::Reader reader) { return any_lease_of(reader) != nullptr; })
      .def("_pass_leases", pass_leases)
      .def("_ask_for_readers", [](nb::handle of_current, nb::handle on_lease) {
        tasks.reader_of_current = of_current.inc_ref();
        tasks.on_lease = on_lease.inc_ref();
      });
}

}  // namespace leasehold::python
