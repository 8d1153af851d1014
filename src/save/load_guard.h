// Keeps other loads, and saves, away from a prefix until a load of it is whole. A lock does so
// while the loader lives, and a key does so afterwards.
#pragma once

#include "client/core/helpers.h"
#include "client/listing/prefix_lock.h"
#include "save/file.h"
#include "save/losses.h"
#include "save/promised_room.h"

namespace leasehold::save {

class LoadGuard {
 public:
  LoadGuard(const Client& client, client::Core& core, std::string_view prefix);

  // That key. There is none if the prefix leaves no room for its name.
  const std::optional<Entry>& mark() const { return mark_; }
  void do_without_mark() {
    mark_.reset();
    lock_.note_unmarked();
  }

  client::PrefixLock& held_lock() { return lock_; }
  PromisedRoom& room() { return room_; }  // It is renewed with the lock.

  const Losses& losses() const { return losses_; }  // When it was locked.

  // These come in this order. Only the first changes nothing.
  Result<> lock();
  Result<> put_mark();
  Result<> put_mark_and_remove_the_rest();         // In place of the last.
  Result<> check_lock() { return lock_.check(); }  // Any thread may call it.
  // Fails if some of what was stored may have gone. It may be called again.
  Result<> remove_mark();
  void note_whole() { lock_.note_whole(losses_.era()); }
  // For a load that has failed. Its mark may have gone with what it had stored.
  void restore_mark();

 private:
  Result<bool> has_mark() const;
  Result<> put_mark(Duration wait);
  Result<> persist(absl::FunctionRef<Result<>()> step) const;

  const Client& client_;
  client::Core& core_;
  std::string_view prefix_;
  std::optional<Entry> mark_;
  bool has_removed_mark_ = false;
  Losses losses_;
  client::PrefixLock lock_;
  PromisedRoom room_{core_, prefix_, lock_.id()};
  std::optional<client::Sideline> renewals_;
};

}  // namespace leasehold::save
