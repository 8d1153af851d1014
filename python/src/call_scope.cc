#include "call_scope.h"

#include <algorithm>

#include "base/error.h"
#include "errors.h"
#include "gil.h"

namespace leasehold::python {
namespace {

nb::object current_task() {
  const nb::module_ asyncio = nb::module_::import_("asyncio");
  const nb::object loop = call_back(asyncio.attr("_get_running_loop"));
  return loop.is_none() ? loop : call_back(asyncio.attr("current_task"));
}

}  // namespace

void CallScope::begin_call() {
  if (!is_cleaning_up()) raise_if_cancelled();
}

void CallScope::note_use_of(const Client& client) {
  if (std::ranges::none_of(beliefs_, [&](const auto& each) { return each.is_of(client); }))
    beliefs_.emplace_back(client);
  if (outer_) outer()->note_use_of(client);
}

void CallScope::hold(nb::handle result, HeldReads reads) {
  if (const Result<> room = held_.check_room(reads); !room.ok()) refuse(room.error().message);
  given_.add(result, reads);
  held_.add(std::move(reads));
}

HeldReads CallScope::take_reads_of(nb::handle returned) {
  HeldReads reads = held_.take_all();
  std::exchange(given_, GivenValues(false)).locate(reads, returned);
  return reads;
}

void CallScope::note_refusal() {
  for (CallScope* scope = this; scope != nullptr; scope = scope->outer()) scope->refused_ = true;
}

void CallScope::refuse(std::string_view why) {
  note_refusal();
  raise(fail(Errc::kInvalidArgument,
             "{}. None of its reads has counted. Return sooner, or use aio.consume, which counts "
             "each read at once",
             why));
}

bool CallScope::has_read(std::string_view key) const {
  return held_.has(key) || (outer_ && outer()->has_read(key));
}

bool CallScope::has_used_up(std::string_view key, Version version, uint32_t reads_left) const {
  size_t reads = 0;
  for (const CallScope* scope = this; scope != nullptr; scope = scope->outer())
    reads += scope->held_.whole_reads(key, version);
  return reads_left > 0 && reads >= reads_left;
}

void CallScope::count_used_up(const Client& client, const Discarded& discarded) {
  std::vector<std::pair<CallScope*, std::string>> due;
  for (CallScope* scope = this; scope != nullptr; scope = scope->outer()) {
    const auto consider = [&](std::string_view key) {
      const auto is_last = [&](Version read, uint32_t left) {
        return has_used_up(key, read, left);
      };
      if (scope->held_.any_read(client, key, is_last)) due.emplace_back(scope, key);
    };
    std::ranges::for_each(discarded.keys, consider);
    if (discarded.prefix)
      std::ranges::for_each(scope->held_.keys_with(*discarded.prefix), consider);
  }
  HeldReads reads;
  for (const auto& [scope, key] : due) reads.add(scope->held_.take(key));
  const Counted counted = reads.count();
  if (!counted.uncounted.empty()) note_refusal();
  counted.raise_if_any_uncounted();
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
  cancelled_.raised = true;
  InnerCall::stop_all(*inner_calls_);
  take_reads_of(nb::none());
}

void CallScope::raise_if_cancelled() {
  if (!cancelled_.raised) return;
  told_.add(current_task());
  raise_cancelled();
}

void raise_cancelled() {
  PyErr_SetNone(nb::module_::import_("concurrent.futures").attr("CancelledError").ptr());
  throw nb::python_error();
}

}  // namespace leasehold::python
