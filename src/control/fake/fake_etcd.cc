#include "control/fake/fake_etcd.h"

#include "base/error.h"
#include "control/etcd/compression.h"
#include "control/etcd/records.h"
#include "control/options.h"
#include "control/recovery/charter.h"
#include "control/recovery/votes.h"
#include "control/timing.h"

namespace leasehold::control {
namespace {

std::string end_of(const KeyRange& range) {
  return range.end.empty() ? range.first + '\0' : range.end;
}

size_t size_of(const std::vector<Entry>& entries) {
  size_t size = 0;
  for (const Entry& entry : entries) size += entry.key.size() + entry.value.size();
  return size;
}

}  // namespace

LeaseId FakeEtcd::grant(Duration ttl) {
  leases_[++last_lease_] = {ttl, clock_.now() + ttl};
  return last_lease_;
}

bool FakeEtcd::keep_alive(LeaseId lease) {
  const auto found = leases_.find(lease);
  if (found == leases_.end() || found->second.end <= clock_.now()) return false;
  found->second.end = clock_.now() + found->second.ttl;
  return true;
}

std::vector<Entry> FakeEtcd::read(const KeyRange& range) const {
  std::vector<Entry> found;
  const auto end = entries_.lower_bound(end_of(range));
  for (auto each = entries_.lower_bound(range.first); each != end; ++each) {
    found.push_back(each->second);
  }
  return found;
}

Result<Outcome> FakeEtcd::transact(const Transaction& transaction) {
  if (grantor_) {
    const std::vector<Entry> stored = read({Keys("default").charter()});
    stored.empty() || charter_in(stored[0], id_).grantor == 0 ? grantor_.reset() : renew_charter();
  }
  return apply(transaction);
}

Result<Outcome> FakeEtcd::apply(const Transaction& transaction) {
  if (full_ && !transaction.writes.empty())
    return fail(Errc::kUnavailable, "database space exceeded");
  for (const Entry& guard : transaction.guards) {
    const auto found = entries_.find(guard.key);
    if (guard.revision != (found == entries_.end() ? 0 : found->second.revision)) {
      return Outcome{.revision = revision_};
    }
  }
  for (const Entry& write : transaction.writes) {
    if (write.lease != 0 && !leases_.contains(write.lease)) {
      return fail(Errc::kUnavailable, "requested lease not found");
    }
  }
  if (!transaction.erases.empty() || !transaction.writes.empty()) ++revision_;
  for (const KeyRange& range : transaction.erases) {
    for (const Entry& entry : read(range)) {
      entries_.erase(entry.key);
      notify(entry.key);
    }
  }
  for (const Entry& write : transaction.writes) {
    entries_[write.key] = {write.key, write.value, write.lease, revision_};
    if (Presence node; write.key.find("/nodes/") != std::string::npos &&
                       wire::decode(write.value, node) && !node.goes_on())
      farewells_.push_back(std::move(node));
    notify(write.key);
  }
  Outcome outcome{.applied = true, .revision = revision_, .etcd = id_};
  for (const KeyRange& range : transaction.reads) {
    for (const Entry& entry : outcome.reads.emplace_back(read(range)))
      log_bytes_read_ +=
          entry.key.find("/map/log/") == std::string::npos ? 0 : expand_entry(entry.value).size();
  }
  return outcome;
}

void FakeEtcd::expire_leases() {
  revoke_if([this](const Lease& lease) { return lease.end <= clock_.now(); });
}

void FakeEtcd::refresh_leases() {
  for (auto& [id, lease] : leases_) lease.end = clock_.now() + lease.ttl + 1s;
}

void FakeEtcd::revoke_leases() {
  revoke_if([](const Lease&) { return true; });
}

void FakeEtcd::init() {
  grantor_.emplace(Keys("default"), ++grantors_, Duration::max());
  renew_charter();
}

void FakeEtcd::renew_charter() {
  const Keys keys("default");
  const std::vector<Entry> stored = read({keys.charter()});
  const auto renewal = grantor_->renew(stored.empty() ? Charter{} : charter_in(stored[0], id_),
                                       read(keys.nodes()), id_, clock_.now());
  if (*renewal) std::ignore = apply(**renewal);
}

void FakeEtcd::wipe() {
  entries_.clear();
  leases_.clear();
  revision_ = 1;
}

void FakeEtcd::restore(const FakeEtcd& backup) {
  entries_ = backup.entries_;
  leases_ = backup.leases_;
  revision_ = backup.revision_;
  refresh_leases();
}

std::optional<PartitionMap> FakeEtcd::map_after(const PartitionMap& held) const {
  const Keys keys(ClusterOptions().name);
  const std::vector<Entry> entries = read({keys.head()});
  if (entries.empty()) return std::nullopt;
  const Head head = decode_head(entries[0].value).value();
  const bool was_put_back =
      head.log_bytes == 0 && head.epoch > kRecoveryGap && head.cluster == held.cluster;
  // It may be below an earlier one that no node adopted, if other nodes voted for that.
  const bool is_a_backup = head.epoch < held.epoch && includes(held.lineage, head.lineage);
  if (is_a_backup || head.lineage == held.lineage ||
      !(was_put_back || includes(head.lineage, held.lineage)))
    return std::nullopt;
  PartitionMap map = *replay(held, read(keys.log_after(was_put_back ? 0 : held.epoch)));
  map.lineage = head.lineage;
  return map;
}

void FakeEtcd::revoke_if(const std::function<bool(const Lease&)>& condition) {
  if (std::erase_if(leases_, [&](const auto& lease) { return condition(lease.second); }) == 0) {
    return;
  }
  ++revision_;
  std::erase_if(entries_, [this](const auto& entry) {
    const bool ended = entry.second.lease != 0 && !leases_.contains(entry.second.lease);
    if (ended) notify(entry.first);
    return ended;
  });
}

void FakeEtcd::notify(const std::string& key) {
  std::erase_if(watches_, [&](const std::weak_ptr<Watch>& each) {
    const std::shared_ptr<Watch> watch = each.lock();
    if (watch && key >= watch->range.first && key < end_of(watch->range)) watch->changed();
    return !watch;
  });
}

template <typename T>
void FakeLink::exchange(std::function<Result<T>(FakeEtcd&)> serve, Callback<T> done,
                        Duration timeout) {
  done = first_only(std::move(done));
  wiring_.at_node(timeout, [done] { done(fail(Errc::kUnavailable, "timed out")); });
  const std::optional<Duration> out = wiring_.travel_time();
  if (!out) return;
  wiring_.at_etcd(*out, [server = &server_, wiring = wiring_, serve = std::move(serve), done] {
    Result<T> result = serve(*server);
    wiring.at_etcd(0s, [wiring, done, result = std::move(result)] {
      const std::optional<Duration> back = wiring.travel_time();
      if (back) wiring.at_node(*back, [done, result] { done(result); });
    });
  });
}

void FakeLink::grant(Duration ttl, Callback<LeaseId> done) {
  exchange<LeaseId>([ttl](FakeEtcd& server) { return server.grant(ttl); }, std::move(done),
                    wiring_.timeout);
}

void FakeLink::keep_alive(LeaseId lease, Callback<bool> done) {
  const auto renew = [lease, count = wiring_.count](FakeEtcd& server) -> Result<bool> {
    count(sizeof lease);
    if (server.fails_renewals) return fail(Errc::kUnavailable, "context canceled");
    return server.keep_alive(lease);
  };
  exchange<bool>(renew, std::move(done), kLeaseTtl);
}

void FakeLink::transact(Transaction transaction, Callback<Outcome> done) {
  auto serve = [transaction = std::move(transaction), count = wiring_.count](FakeEtcd& server) {
    Result<Outcome> outcome = server.transact(transaction);
    size_t size = size_of(transaction.writes);
    for (size_t i = 0; outcome.ok() && i < outcome->reads.size(); ++i)
      size += size_of(outcome->reads[i]);
    count(size);
    return outcome;
  };
  exchange<Outcome>(std::move(serve), std::move(done), wiring_.timeout);
}

void FakeLink::search(std::string key, Suits suits, Callback<Search> done) {
  transact({.reads = {{std::move(key)}}}, [suits = std::move(suits),
                                           done = std::move(done)](const Result<Outcome>& outcome) {
    if (!outcome.ok()) return done(outcome.error());
    const std::vector<Entry>& entries = outcome->reads[0];
    done(Search{!entries.empty() && suits(entries[0].value, outcome->etcd, outcome->etcd_members),
                true});
  });
}

void FakeLink::watch(KeyRange range, std::function<void()> changed) {
  auto ring = [wiring = wiring_, changed = std::move(changed)] {
    if (const auto delay = wiring.travel_time()) wiring.at_node(*delay, changed);
  };
  watch_ = std::make_shared<FakeEtcd::Watch>(FakeEtcd::Watch{std::move(range), std::move(ring)});
  server_.add_watch(watch_);
}

}  // namespace leasehold::control
