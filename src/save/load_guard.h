// Keeps other loads, and saves, away from a prefix until a load of it is whole. A lock does so
// while the loader lives, and a key does so afterwards. A marker stands in wherever the key cannot.
#pragma once

#include "client/core/helpers.h"
#include "client/listing/markers.h"
#include "save/file.h"
#include "save/losses.h"
#include "save/promised_room.h"

namespace leasehold::save {

class LoadGuard {
 public:
  LoadGuard(const Client& client, client::Core& core, std::string_view prefix);

  // That key. There is none if the prefix leaves no room for its name.
  const std::optional<Entry>& mark() const { return mark_; }
  Result<> do_without_mark();  // It gives up the key's room, if it has been put.

  client::PrefixLock& held_lock() { return lock_; }
  PromisedRoom& room() { return room_; }  // It is renewed with the lock.

  const Losses& losses() const { return losses_; }  // As last noted.

  // These come in this order. The first two change nothing.
  Result<> lock();
  Result<> note_losses();  // Those so far have taken nothing that the load stores.
  Result<> put_mark();
  Result<> put_mark_and_remove_the_rest();         // In place of the last.
  Result<> check_lock() { return lock_.check(); }  // Any thread may call it.
  Result<> finish();  // Fails if some of what was stored may have gone.
  // For a load that has failed. Its mark may have gone with what it had stored.
  void restore_mark();

 private:
  Result<> put_marker();
  Result<> remove_mark();
  Result<bool> has_mark() const;
  Result<> put_mark(Duration wait);
  Result<> persist(absl::FunctionRef<Result<>()> step) const;

  const Client& client_;
  client::Core& core_;
  std::string_view prefix_;
  std::optional<Entry> mark_;
  bool has_put_mark_ = false;
  Losses losses_;
  client::PrefixLock lock_;
  client::Markers markers_{prefix_, lock_};
  PromisedRoom room_{core_, prefix_, lock_.id()};
  std::optional<client::Sideline> renewals_;
};

}  // namespace leasehold::save
