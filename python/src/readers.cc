#include "readers.h"

#include <nanobind/stl/vector.h>

#include "errors.h"
#include "gil.h"
#include "hand_over.h"
#include "making_way.h"

namespace leasehold::python {
namespace {

// The GIL guards these, and they are never dropped.
struct {
  nb::handle get_running_loop;  // Null until the program has imported asyncio.
  nb::handle reader_of_current;
  nb::handle on_lease;
  nb::handle held_up;
} tasks;

auto& listed_leases() {
  static auto* const leases = new absl::btree_set<std::pair<client::Reader, ListedLease*>>;
  return *leases;
}

auto& leases_by_hash() {
  static auto* const leases = new absl::btree_set<std::pair<uint64_t, ListedLease*>>;
  return *leases;
}

// Of those with its low bits. It has no lock, which a fork could leave held.
std::atomic<uint32_t>& leases_near(uint64_t hash) {
  static constinit std::array<std::atomic<uint32_t>, 1 << 16> counts{};
  return counts[hash % counts.size()];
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
  leases_by_hash().insert({holding_.key_hash, this});
  ++leases_near(holding_.key_hash);
}

ListedLease::~ListedLease() {
  listed_leases().erase({holding_.reader(), this});
  leases_by_hash().erase({holding_.key_hash, this});
  --leases_near(holding_.key_hash);
}

void ListedLease::pass_to(client::Reader reader) {
  if (is_lent_) return;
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

void ListedLease::lend() {
  pass_to(client::new_reader());
  is_lent_ = true;
  holding_.core.loans.lend(holding_);
}

Result<> ListedLease::begin_read(uint64_t bytes) {
  note_use();
  if (is_lent_ && !holding_.core.inherited() && holding_.core.loans.take_back(holding_)) {
    is_lent_ = false;
    pass_to(reader_of_caller());
    note_lease_of_task();
  }
  if (is_lent_) {
    return Error{Errc::kLeaseInvalid,
                 "the lease's read has gone to another task's call, which had to end before the "
                 "lease's task could go on"};
  }
  bytes_asked_ += bytes;
  may_have_been_read_ = bytes_asked_ >= holding_.grant.size;
  return {};
}

std::vector<ListedLease*> ListedLease::on(const client::Core& core,
                                          const client::Withheld& object) {
  std::vector<ListedLease*> found;
  for (auto each = leases_by_hash().lower_bound({object.hash, nullptr});
       each != leases_by_hash().end() && each->first == object.hash; ++each) {
    const client::Holding& held = each->second->holding_;
    if (&held.core == &core && held.grant.version == object.version &&
        held.is_in_force(boot_time()))
      found.push_back(each->second);
  }
  return found;
}

bool ListedLease::may_be_on(uint64_t hash) { return leases_near(hash) > 0; }

std::vector<client::Reader> readers_held_up(bool by_blocking_call) {
  return nb::cast<std::vector<client::Reader>>(call_back(tasks.held_up, by_blocking_call));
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
  client::make_way = make_way;
  module.def("_new_reader", client::new_reader)
      .def("_reader_outside_tasks", reader_outside_tasks)
      .def("_leave_leases", leave_leases)
      .def("_has_leases", [](client::Reader reader) { return any_lease_of(reader) != nullptr; })
      .def("_pass_leases", pass_leases)
      .def("_ask_for_readers", [](nb::handle of_current, nb::handle on_lease, nb::handle held_up) {
        tasks.held_up = held_up.inc_ref();
        tasks.reader_of_current = of_current.inc_ref();
        tasks.on_lease = on_lease.inc_ref();
      });
}

}  // namespace leasehold::python
