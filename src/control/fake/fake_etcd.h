// etcd in memory, for simulations. FakeEtcd is the server, and acts at once. FakeLink is one node's
// way to it, and delays or loses each request and each reply as the simulation decides.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/clock.h"
#include "control/etcd/etcd.h"
#include "control/etcd/records.h"
#include "control/recovery/charter.h"

namespace leasehold::control {

class FakeEtcd {
 public:
  struct Watch {
    KeyRange range;
    std::function<void()> changed;
  };

  explicit FakeEtcd(const Clock& clock) : clock_(clock) {}

  LeaseId grant(Duration ttl);
  bool keep_alive(LeaseId lease);
  Result<Outcome> transact(const Transaction& transaction);
  std::vector<Entry> read(const KeyRange& range) const;
  // The stored map, if it has taken the place of `held`.
  std::optional<PartitionMap> map_after(const PartitionMap& held) const;
  // The watch lasts as long as its owner keeps it.
  void add_watch(const std::shared_ptr<Watch>& watch) { watches_.push_back(watch); }

  // What `leasehold init` does once it has seen no member. It looks again before each request.
  void init();
  // Ends the leases that are overdue. A real etcd does this twice a second.
  void expire_leases();
  // What a real etcd does when it elects a leader.
  void refresh_leases();
  // What etcd 3.4 can do when a stalled leader wakes.
  void revoke_leases();
  // Loses everything, as if it came back on an empty disk.
  void wipe();
  // Goes back to what a copy of it holds. Its revisions go back too.
  void restore(const FakeEtcd& backup);

  // As when it is restored with other members.
  void change_id() { ++id_; }

  // It then refuses every write, but still reads and erases.
  void set_full(bool full) { full_ = full; }

  // As behind a proxy that cannot carry them.
  bool fails_renewals = false;

  Revision revision() const { return revision_; }
  uint64_t log_bytes_read() const { return log_bytes_read_; }
  // All that were ever written, with the announcements of departures.
  const std::vector<Presence>& farewells() const { return farewells_; }

 private:
  struct Lease {
    Duration ttl;
    Time end;
  };

  void renew_charter();
  Result<Outcome> apply(const Transaction& transaction);
  void revoke_if(const std::function<bool(const Lease&)>& condition);
  void notify(const std::string& key);

  const Clock& clock_;
  std::map<std::string, Entry> entries_;
  std::map<LeaseId, Lease> leases_;
  std::vector<std::weak_ptr<Watch>> watches_;
  std::vector<Presence> farewells_;
  std::optional<Grantor> grantor_;
  uint64_t grantors_ = 0;
  uint64_t log_bytes_read_ = 0;
  uint64_t id_ = 1;
  Revision revision_ = 1;
  LeaseId last_lease_ = 0;
  bool full_ = false;
};

class FakeLink final : public Etcd {
 public:
  using Schedule = std::function<void(Duration delay, std::function<void()> task)>;
  struct Wiring {
    Schedule at_etcd;  // Runs a task after a delay, even if the node has died meanwhile.
    Schedule at_node;  // Runs a task after a delay, once the node is not paused, unless it died.
    // How long the next message takes, or nothing if it is lost. One that takes longer than
    // `timeout` still arrives. It may be called after the link is gone.
    std::function<std::optional<Duration>()> travel_time;
    Duration timeout = 500ms;  // A keep-alive has as long as its lease.
    // Is told of each request as etcd serves it, with the size of its keys and values, both ways.
    std::function<void(size_t bytes)> count = [](size_t /*bytes*/) {};
  };

  FakeLink(FakeEtcd& server, Wiring wiring) : server_(server), wiring_(std::move(wiring)) {}

  void grant(Duration ttl, Callback<LeaseId> done) override;
  void keep_alive(LeaseId lease, Callback<bool> done) override;
  void transact(Transaction transaction, Callback<Outcome> done) override;
  void search(std::string key, Suits suits, Callback<Search> done) override;
  void watch(KeyRange range, std::function<void()> changed) override;

 private:
  template <typename T>
  void exchange(std::function<Result<T>(FakeEtcd&)> serve, Callback<T> done, Duration timeout);

  FakeEtcd& server_;
  Wiring wiring_;
  std::shared_ptr<FakeEtcd::Watch> watch_;
};

// A callback that passes on its first result and ignores the rest, for racing a timeout.
template <typename T>
Callback<T> first_only(Callback<T> done) {
  return [once = std::make_shared<Callback<T>>(std::move(done))](Result<T> result) {
    if (*once) std::exchange(*once, nullptr)(std::move(result));
  };
}

}  // namespace leasehold::control
