// What the binding knows of each reader: the leases that it has been given, and whether it awaits a
// call. _readers.py says which task is which reader.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <nanobind/nanobind.h>

#include "client/reads/stalled.h"

namespace leasehold::python {

// The present asyncio task's, or that of its loop's callbacks. It is 0 outside a loop, where it
// runs no Python, and for the task that a loop is being run for.
client::Reader reader_of_task();

// Lists a lease on a `reads` object under its reader, so that it can pass to another. It needs the
// GIL.
class ListedLease {
 public:
  explicit ListedLease(client::Holding& holding);
  ListedLease(const ListedLease&) = delete;
  ListedLease& operator=(const ListedLease&) = delete;
  ~ListedLease();

  void pass_to(client::Reader reader);
  void leave_unclaimed() { is_unclaimed_ = true; }  // Its task has ended, and none awaited that.
  void note_use();                                  // An unclaimed one becomes the caller's.

 private:
  client::Holding& holding_;
  bool is_unclaimed_ = false;
};

// Has the present task, if any, leave its leases to its waiter when it ends.
void note_lease_of_task();

// Between begin() and end(), the reads of a reader's function need the thread that made this.
class AwaitedHere {
 public:
  AwaitedHere() = default;
  AwaitedHere(const AwaitedHere&) = delete;
  AwaitedHere& operator=(const AwaitedHere&) = delete;
  ~AwaitedHere() { end(); }

  void begin(client::Reader reader);
  void end();
  static bool has(client::Reader reader);  // It needs no GIL.

 private:
  struct Calls {
    Mutex mutex;
    absl::flat_hash_map<client::Reader, size_t> by_reader ABSL_GUARDED_BY(mutex);
  };
  static const std::shared_ptr<Calls>& of_this_thread();

  const std::shared_ptr<Calls> calls_ = of_this_thread();
  client::Reader reader_ = 0;
};

void bind_readers(nanobind::module_& module);

}  // namespace leasehold::python
