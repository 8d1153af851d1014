#include "client/writes/write.h"

#include <absl/container/flat_hash_set.h>

#include "client/core/helpers.h"
#include "client/core/stopwatch.h"
#include "client/reads/lookup.h"
#include "client/writes/put_window.h"
#include "client/writes/remove_window.h"
#include "client/writes/task_writes.h"

namespace leasehold::client {
namespace {

using KeyViews = absl::InlinedVector<std::string_view, 1>;
using Versions = std::vector<Maybe<Version>>;

template <typename Item>
KeyViews keys_in(std::span<const Item> items) {
  KeyViews keys;
  keys.reserve(items.size());
  for (const Item& item : items) keys.push_back(item.key);
  return keys;
}

// A window ends before a key comes again, since a retry of the earlier write would land last.
size_t window_size(Keys keys) {
  if (keys.size() == 1) return 1;
  const size_t most = std::min(kWindow, keys.size());
  absl::flat_hash_set<std::string_view> seen(most);
  while (seen.size() < most && seen.insert(keys[seen.size()]).second) {
  }
  return seen.size();
}

// Writes the keys from number `first` on, one for each result.
using WriteSome = absl::FunctionRef<void(size_t first, WriteWindow::Results results)>;

Versions in_windows(Keys keys, WriteSome write) {
  Versions results(keys.size());
  for (size_t first = 0, count = 0; first < keys.size(); first += count) {
    count = window_size(keys.subspan(first));
    write(first, std::span(results).subspan(first, count));
    if (const Maybe<Version>& last = results[first + count - 1];
        !last.ok() && last.error().code == Errc::kInterrupted) {
      std::fill(results.begin() + static_cast<ptrdiff_t>(first + count), results.end(), last);
      break;
    }
  }
  return results;
}

// A write that `cleans_up` has keys that no later call writes, so it leaves even once its caller
// has been cancelled. Any other may not: a later write may have looked for it already.
Versions write_in_turn(Call& call, const char* verb, Keys keys, bool cleans_up, WriteSome write) {
  const Stopwatch watch(call, verb, keys);
  TaskWrites& task_writes = call.core().part<TaskWrites>();
  task_writes.await_interrupted(keys);
  const TaskWrites::Listed listed(task_writes, keys);
  if (!cleans_up && rpc::is_cancelled() && call.interrupted(call.started()))
    return {keys.size(), Error{Errc::kInterrupted, "interrupted"}};
  return in_windows(keys, write);
}

std::vector<Result<bool>> which_happened(const Versions& versions) {
  std::vector<Result<bool>> results;
  results.reserve(versions.size());
  for (const Maybe<Version>& each : versions)
    results.push_back(each.ok() ? Result(each->has_value()) : Result<bool>(each.error()));
  return results;
}

auto removes_of(Call& call, Keys keys, std::span<const RemoveItem> items, const Writer& writer) {
  return [&call, keys, items, &writer](size_t first, WriteWindow::Results results) {
    RemoveWindow window(call, keys.subspan(first, results.size()), items.subspan(first), results);
    window.run(writer);
    window.note_abandoned();
  };
}

}  // namespace

Result<> check_put_options(const PutOptions& options) {
  LH_TRY(check_wait(options.wait));
  const Retention& retention = options.retention;
  if (retention.ttl < 0s || retention.ttl > wire::kMaxDuration)
    return Error{Errc::kInvalidArgument, "ttl must be from 0 to 50 years"};
  if (retention.reads > wire::kMaxReads)
    return fail(Errc::kInvalidArgument, "reads is at most {}", wire::kMaxReads);
  return {};
}

Versions write_puts(Core& core, std::span<const PutItem> items, const Writer& writer,
                    Reading reading, std::span<const wire::Deliveries> deliveries) {
  Duration wait{0};
  for (const PutItem& item : items)
    wait = std::clamp<Duration>(item.options.wait, wait, wire::kMaxDuration);
  Call call(core, wait);
  const KeyViews views = keys_in(items);
  const Keys keys = views;
  return write_in_turn(call, "put", keys, false, [&](size_t first, WriteWindow::Results results) {
    const size_t count = results.size();
    PutWindow window(
        call, keys.subspan(first, count), items.subspan(first, count), results,
        {.reading = reading, .deliveries = deliveries.subspan(deliveries.empty() ? 0 : first)});
    window.run(writer);
    window.note_abandoned();
  });
}

// The keys of a brief call are its own, and are never written again.
std::vector<Attempted> put_once(Call& call, std::span<const PutItem> items, bool keys_are_new,
                                Time send_by, bool tentative, const Spill& spill,
                                const Writer& writer) {
  const KeyViews keys = keys_in(items);
  absl::InlinedVector<Maybe<Version>, 1> results(items.size());
  PutWindow window(call, keys, items, results, {keys_are_new, tentative, send_by, spill});
  window.run(writer);
  if (!call.brief()) window.note_abandoned();
  std::vector<Attempted> attempts;
  attempts.reserve(items.size());
  for (size_t i = 0; i < items.size(); ++i) attempts.push_back(window.take_attempt(i));
  return attempts;
}

std::vector<Result<bool>> write_removes(Core& core, std::span<const RemoveItem> items,
                                        const Writer& writer) {
  Call call(core);
  const KeyViews keys = keys_in(items);
  const bool cleans_up = rpc::this_thread.executor == &core.part<HelperThreads>().helpers;
  return which_happened(
      write_in_turn(call, "remove", keys, cleans_up, removes_of(call, keys, items, writer)));
}

std::vector<Result<bool>> write_removes(Call& call, std::span<const RemoveItem> items) {
  const KeyViews keys = keys_in(items);
  return which_happened(in_windows(keys, removes_of(call, keys, items, {})));
}

std::vector<Result<bool>> write_finishes(Core& core, std::span<const FinishItem> items) {
  Call call(core);
  const KeyViews keys = keys_in(items);
  return which_happened(
      write_in_turn(call, "done", keys, true, [&](size_t first, WriteWindow::Results results) {
        FinishWindow(call, Keys(keys).subspan(first, results.size()), items.subspan(first), results)
            .run({});
      }));
}

}  // namespace leasehold::client
