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

Result<> LoadGuard::lock() {
  const Result<Losses> losses = Losses::so_far(core_);
  LH_TRY(losses);
  losses_ = *losses;
  const Result<bool> taken = lock_.take();
  LH_TRY(taken);
  if (!*taken) {
    return fail(Errc::kInvalidArgument,
                "'{}' is not empty, since another load has begun, or it is being removed",
                printable(prefix_));
  }
  renewals_.emplace(core_, [this] {
    while (!rpc::Task::current()->interrupted() && lock_.renew()) {
      room_.renew();
      rpc::sleep(PrefixLock::kRenewEvery);
    }
  });
  return {};
}

Result<> LoadGuard::persist(absl::FunctionRef<Result<>()> step) const {
  return through_failovers(
      core_, [&](client::Call& /*call*/) { return step(); }, kLoadsPatience);
}

Result<> LoadGuard::put_mark(Duration wait) {
  LH_TRY(check_lock());
  if (mark_)
    LH_TRY(
        put_all(core_, lock_, {{mark_->key, {}, {.retention = mark_->retention, .wait = wait}}}));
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

// In a prefix that has filled its room, the mark gets the first that the removal frees.
Result<> LoadGuard::put_mark_and_remove_the_rest() {
  const Result<> marked = put_mark(0s);
  if (!marked.ok() && marked.error().code != Errc::kFull) return marked.error();
  std::optional<client::Sideline> waiter;
  if (!marked.ok()) {
    lock_.note_unmarked();
    waiter.emplace(core_, [this] { std::ignore = put_mark(); });
  }
  LH_TRY(persist([&]() -> Result<> {
    LH_TRY(client::remove_prefix_but(core_, prefix_, mark_.value_or(Entry()).key, lock_));
    return {};
  }));
  if (waiter) LH_TRY(waiter->await());
  // A removal during a repair also ends what it has not seen, at once or in a later merge.
  const Result<bool> is_there = has_mark();
  LH_TRY(is_there);
  return *is_there && !lock_.was_unmarked() ? Result<>() : put_mark();
}

Result<> LoadGuard::remove_mark() {
  LH_TRY(check_lock());
  LH_TRY(losses_.check_none_since(core_, kLoadsPatience));
  if (!mark_ || std::exchange(has_removed_mark_, true)) return {};
  const PutItem remove{mark_->key};
  const Result<bool> was_there = has_mark();
  LH_TRY(was_there);
  LH_TRY(persist([&]() -> Result<> {
    for (const auto& removed : lock_.write(client::WriteKind::kRemove, {&remove, 1}))
      LH_TRY(removed);
    return {};
  }));
  if (*was_there) return {};
  return Error{Errc::kUnavailable, "it was removed during the load"};
}

void LoadGuard::restore_mark() {
  if (!mark_ || core_.inherited() || !check_lock().ok()) return;
  client::Call call = client::Call::in_background(core_, PrefixLock::kRenewEvery);
  const PutItem put{mark_->key, {}, {.retention = mark_->retention}};
  client::put_once(call, {&put, 1}, true);
}

}  // namespace leasehold::save
