// Keeps a process's reservations, in the background.
//
// Invariant: a reservation is renewed until its item has ended, or it is forgotten. One that its
// head no longer has is tried for a while yet, since a load may bring it back.
#pragma once

#include <map>

#include "client/core/call.h"
#include "client/queue/queue_background.h"
#include "wire/queue_messages.h"

namespace leasehold::client {

class Reserver {
 public:
  struct Reserved {
    std::string key;
    uint64_t step = wire::kNoStep;
    Time sure_until{0};  // It cannot have lapsed before.
  };

  // While it exists, all of one item's reservations are renewed, whoever has made them.
  class Renewing {
   public:
    Renewing(Reserver& reserver, const wire::ReservationKey& key, Duration ttl);
    Renewing(const Renewing&) = delete;
    Renewing& operator=(const Renewing&) = delete;
    ~Renewing() { reserver_.forget(queue_, name_); }

   private:
    Reserver& reserver_;
    const std::string_view queue_;
    const std::string name_;  // Of its entry.
  };

  explicit Reserver(Core& core) : core_(core) {}

  Result<> start() { return background_.start(); }
  // These two give the key that the item had before, if it had one.
  std::optional<std::string> keep(const wire::ReservationKey& key, Time since, Duration ttl);
  std::optional<std::string> forget(std::string_view queue, std::string_view item);
  // It forgets the reservation and gives its key, unless another keep() still wants it.
  std::optional<std::string> undo_keep(std::string_view queue, std::string_view item);
  void forget_all(std::string_view queue);
  // One that has lapsed is known for a while, so that a late put still has its step.
  std::optional<Reserved> find(std::string_view queue, std::string_view item) const;

 private:
  using Name = std::pair<std::string, std::string>;  // The queue, and the item.
  struct Entry {
    Reserved reserved;
    wire::KeepPlaces::Reservation id;
    Duration ttl;
    Time due;
    uint64_t keeps = 1;  // Since the item last had no place.
  };
  struct Renewal {
    Endpoint* head;
    std::string queue;
    std::vector<std::string> items;
    std::vector<wire::KeepPlaces::Reservation> ids;
    Duration least_ttl = kNever;
  };

  std::vector<Renewal> collect_due(Time now);
  void renew(std::span<const Renewal> renewals);
  // False unless the head has answered for all.
  bool settle(const Renewal& renewal, Time sent, const Result<wire::Places>& answer);

  Core& core_;
  mutable Mutex mutex_;
  std::map<Name, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  Background background_{[this] { renew(collect_due(boot_time())); }};
};

}  // namespace leasehold::client
