#include "call_scope.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/units.h"

namespace leasehold::python {
namespace {

namespace nb = nanobind;

// A function may be a consumer that never returns.
constexpr size_t kMostHeldValues = 1024;
constexpr uint64_t kMostHeldBytes = 16 * kMiB;

}  // namespace

void CallScope::begin_call(LookedUp looked_up) {
  if (!told_of_it_) raise_if_cancelled();
  if (held_.empty()) return;
  if (!looked_up) return take_reads().count();
  if (looked_up->empty()) return;
  count_reads_of(*looked_up);
  count_oldest();
}

bool CallScope::make_room() {
  if (held_.empty()) return false;
  take_reads().count();
  return true;
}

void CallScope::count_reads_of(Keys keys) {
  absl::flat_hash_set<KeyHash> wanted;
  for (const std::string_view key : keys) wanted.insert(hash_of(key));
  held_.remove_if([&](HeldReads& reads) {
    if (std::ranges::none_of(reads.keys(), [&](KeyHash key) { return wanted.contains(key); }))
      return false;
    reads.count();
    return true;
  });
}

// The newest are first.
void CallScope::count_oldest() {
  size_t values = 0;
  uint64_t bytes = 0;
  held_.remove_if([&](HeldReads& reads) {
    values += reads.keys().size();
    bytes += reads.bytes();
    if (values <= kMostHeldValues && bytes <= kMostHeldBytes) return false;
    reads.count();
    return true;
  });
}

void CallScope::hold(HeldReads reads) {
  raise_if_cancelled();
  held_.push_front(std::move(reads));
}

HeldReads CallScope::take_reads() {
  HeldReads all;
  for (HeldReads& reads : std::exchange(held_, {})) all.take_over(reads);
  return all;
}

void CallScope::cancel() {
  cancelled_ = true;
  take_reads();
}

void CallScope::raise_if_cancelled() {
  if (!cancelled_) return;
  told_of_it_ = true;
  PyErr_SetNone(nb::module_::import_("concurrent.futures").attr("CancelledError").ptr());
  throw nb::python_error();
}

}  // namespace leasehold::python
