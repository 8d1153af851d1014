#include "save/load_guard.h"

#include "base/error.h"
#include "client/listing/remove_prefix.h"
#include "client/writes/write.h"
#include "save/loader.h"

namespace leasehold::save {

using client::PrefixLock;

LoadGuard::LoadGuard(const Client& client, client::Core& core, std::string_view prefix)
    : client_(client), core_(core), prefix_(prefix), lock_(core, prefix, PrefixLock::Use::kLoad) {
  const std::string key = std::string(prefix).append(wire::kLoadMark);
  if (check_key(key).ok()) mark_ = Entry{.key = key, .retention = {.keep = true}};
}

Result<> LoadGuard::note_losses() {
  const Result<Losses> losses = Losses::so_far(core_, prefix_);
  LH_TRY(losses);
  losses_ = *losses;
  return {};
}

Result<> LoadGuard::lock() {
  const Result<bool> taken = lock_.take();
  LH_TRY(taken);
  if (!*taken) {
    return fail(Errc::kInvalidArgument,
                "'{}' is not empty, since another load has begun, or it is being removed",
                printable(prefix_));
  }
  renewals_.emplace(core_, [this] { room_.renew_with(lock_); });
  client::Call call(core_);
  return markers_.find(call);
}

Result<> LoadGuard::persist(absl::FunctionRef<Result<>()> step) const {
  return through_failovers(
      core_, [&](client::Call& /*call*/) { return step(); }, kLoadsPatience);
}

Result<> LoadGuard::put_marker() {
  LH_TRY(check_lock());
  client::Call call(core_, kLoadsPatience);
  return markers_.put(call);
}

Result<> LoadGuard::put_mark(Duration wait) {
  if (!mark_) return put_marker();
  LH_TRY(check_lock());
  LH_TRY(put_all(core_, lock_, {{mark_->key, {}, {.retention = mark_->retention, .wait = wait}}}));
  has_put_mark_ = true;
  return {};
}

Result<> LoadGuard::put_mark() { return put_mark(core_.options.timeout); }

Result<bool> LoadGuard::has_mark() const {
  Result<bool> is_there = false;
  LH_TRY(persist([&]() -> Result<> {
    if (mark_) is_there = client_.contains(mark_->key);
    return is_there.ok() ? Result<>() : is_there.error();
  }));
  return is_there;
}

// In a prefix that has filled its room, the mark must wait for what the removal frees.
Result<> LoadGuard::put_mark_and_remove_the_rest() {
  const Result<> marked = put_mark(0s);
  if (!marked.ok() && marked.error().code != Errc::kFull) return marked.error();
  if (!marked.ok()) LH_TRY(put_marker());
  LH_TRY(persist([&]() -> Result<> {
    LH_TRY(client::remove_prefix_but(core_, prefix_, mark_.value_or(Entry()).key, lock_, markers_));
    return {};
  }));
  // A removal during a repair also ends what it has not seen, at once or in a later merge.
  const Result<bool> is_there = has_mark();
  LH_TRY(is_there);
  return *is_there && !markers_.is_put() ? Result<>() : put_mark();
}

Result<> LoadGuard::do_without_mark() {
  LH_TRY(put_marker());
  LH_TRY(remove_mark());
  mark_.reset();
  return {};
}

Result<> LoadGuard::finish() {
  LH_TRY(remove_mark());
  LH_TRY(through_failovers(
      core_, [&](client::Call& call) { return markers_.settle(call); }, kLoadsPatience));
  lock_.note_whole(losses_.era());
  return {};
}

Result<> LoadGuard::remove_mark() {
  LH_TRY(check_lock());
  LH_TRY(losses_.check_none_since(core_, kLoadsPatience));
  if (!std::exchange(has_put_mark_, false)) return {};
  const std::string_view key = mark_->key;
  const Result<bool> was_there = has_mark();
  LH_TRY(was_there);
  LH_TRY(persist([&]() -> Result<> {
    for (const auto& removed : lock_.remove({&key, 1})) LH_TRY(removed);
    return {};
  }));
  if (*was_there) return {};
  return Error{Errc::kUnavailable, "it was removed during the load"};
}

void LoadGuard::restore_mark() {
  const Time send_by = boot_time() + wire::kPrefixLockTtl / 2;  // The lock lasts until then.
  if (!mark_ || core_.inherited() || !check_lock().ok()) return;
  client::Call call = client::Call::in_background(core_, PrefixLock::kRenewEvery);
  const PutItem put{mark_->key, {}, {.retention = mark_->retention}};
  client::put_once(call, {&put, 1}, true, send_by);
}

}  // namespace leasehold::save
