#include "call_scope.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "base/units.h"
#include "gil.h"

namespace leasehold::python {
namespace {

namespace nb = nanobind;

// A function may be a consumer that never returns.
constexpr size_t kMostHeldValues = 1024;
constexpr uint64_t kMostHeldBytes = 16 * kMiB;
constexpr size_t kSparedForEachCall = 16;

// A value in a caller's buffer lasts until a later one is read over it.
class Overwritten {
 public:
  // Takes the buffers of one call after another, the newest first. False if a value is left in any.
  bool add_older(std::span<const Bytes> buffers) {
    bool all = true;
    for (const Bytes buffer : buffers) {
      const auto after = end_by_start_.lower_bound(std::to_address(buffer.end()));
      if (after != end_by_start_.begin() && std::prev(after)->second > buffer.data()) continue;
      end_by_start_.emplace_hint(after, buffer.data(), std::to_address(buffer.end()));
      all = false;
    }
    return all;
  }

 private:
  std::map<const std::byte*, const std::byte*> end_by_start_;
};

nb::object current_task() {
  const nb::module_ asyncio = nb::module_::import_("asyncio");
  const nb::object loop = call_back(asyncio.attr("_get_running_loop"));
  return loop.is_none() ? loop : call_back(asyncio.attr("current_task"));
}

}  // namespace

void CallScope::begin_call(LookedUp looked_up) {
  if (!is_cleaning_up()) raise_if_cancelled();
  count_before(looked_up);
}

void CallScope::count_before(LookedUp looked_up) {
  if (outer_) outer().count_before(looked_up);
  if (held_.empty()) return;
  if (!looked_up) return take_reads().count();
  if (looked_up->empty()) return;
  count_reads_of(*looked_up);
  calls_at_lookup_ = calls_;
  if (calls_ >= look_again_at_) count_oldest();
}

bool CallScope::make_room() {
  const bool outer_had_any = outer_ && outer().make_room();
  if (held_.empty()) return outer_had_any;
  take_reads().count();
  return true;
}

void CallScope::count_reads_of(Keys keys) {
  absl::flat_hash_set<KeyHash> wanted;
  for (const std::string_view key : keys) {
    if (held_keys_.contains(hash_of(key))) wanted.insert(hash_of(key));
  }
  if (wanted.empty()) return;
  count_if([&](const HeldReads& reads) {
    return std::ranges::any_of(reads.keys(), [&](KeyHash key) { return wanted.contains(key); });
  });
}

// Reads that were made since the last lookup stay.
void CallScope::count_oldest() {
  uint64_t place = 0;
  size_t values = 0;
  uint64_t bytes = 0;
  size_t spared = 0;
  Overwritten overwritten;
  count_if([&](const HeldReads& reads) {
    if (place++ < calls_ - calls_at_lookup_) return false;
    values += reads.keys().size();
    bytes += reads.bytes();
    const bool in_buffer = may_spare_ && !overwritten.add_older(reads.buffers());
    if (values <= kMostHeldValues && bytes <= kMostHeldBytes) return false;
    if (!in_buffer && !(may_spare_ && reads.has_object_in_use())) return true;
    ++spared;
    return false;
  });
  spares_ = spared > 0;
  look_again_at_ = calls_ + spared / kSparedForEachCall;
}

// Python code may run as a read ends, so they leave the list first.
void CallScope::count_if(absl::FunctionRef<bool(const HeldReads&)> is_due) {
  std::list<HeldReads> due;
  for (auto next = held_.begin(); next != held_.end();) {
    const auto reads = next++;
    if (!is_due(*reads)) continue;
    for (const KeyHash key : reads->keys()) {
      if (--held_keys_[key] == 0) held_keys_.erase(key);
    }
    due.splice(due.end(), held_, reads);
  }
  for (HeldReads& reads : due) reads.count();
}

nb::handle CallScope::begin_watch() {
  return spares_ && !std::exchange(watched_, true) ? nb::handle(watch_) : nb::handle();
}

std::optional<uint64_t> CallScope::progress() {
  if (spares_) count_oldest();
  watched_ = spares_;
  return spares_ ? std::optional(calls_) : std::nullopt;
}

void CallScope::stop_sparing() {
  may_spare_ = false;
  count_oldest();
}

void CallScope::hold(HeldReads reads) {
  raise_if_cancelled();
  for (const KeyHash key : reads.keys()) ++held_keys_[key];
  held_.push_front(std::move(reads));
  ++calls_;
}

HeldReads CallScope::take_reads() {
  held_keys_.clear();
  spares_ = false;
  look_again_at_ = 0;
  HeldReads all;
  for (HeldReads& reads : std::exchange(held_, {})) all.take_over(reads);
  return all;
}

void CallScope::begin_under(CallScope& outer) {
  outer.adopt(as_inner_call_, [this] { cancel(); });
  outer_ = nb::find(outer);
}

// A task cannot know that another has been told. What comes after its event loop can.
bool CallScope::is_cleaning_up() const {
  if (told_.empty()) return false;
  const nb::object task = current_task();
  return task.is_none() || told_.contains(task) || told_.contains(nb::none());
}

void CallScope::adopt(InnerCall& call, std::function<void()> stop) {
  if (is_cleaning_up()) return;
  raise_if_cancelled();
  call.join(inner_calls_, std::move(stop));
}

void CallScope::cancel() {
  cancelled_ = true;
  InnerCall::stop_all(*inner_calls_);
  take_reads();
}

void CallScope::raise_if_cancelled() {
  if (!cancelled_) return;
  told_.add(current_task());
  raise_cancelled();
}

void raise_cancelled() {
  PyErr_SetNone(nb::module_::import_("concurrent.futures").attr("CancelledError").ptr());
  throw nb::python_error();
}

}  // namespace leasehold::python
