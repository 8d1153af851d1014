#include "control/recovery/founding.h"

#include "base/error.h"
#include "base/random.h"
#include "base/units.h"
#include "control/etcd/etcd_client.h"
#include "control/recovery/charter.h"
#include "control/timing.h"

namespace leasehold::control {
namespace {

// By then members that can put their map back have done so, and dead ones' leases have ended.
constexpr Duration kRefusalWait = 2 * kLeaseTtl;
constexpr Duration kLastCharterWait = 1min;  // No other can be written, but that one may suffice.

class Founder {
 public:
  Founder(const ClusterOptions& cluster, const FoundingOptions& options)
      : keys_(cluster.name),
        options_(options),
        grantor_(keys_, random_value<uint64_t>() | 1,
                 options.owns_etcd ? Duration::max() : kLongestLapse),
        etcd_(make_etcd_client(cluster, 0, [](const auto& task) { task(); })) {}

  // kUnavailable asks for another attempt.
  Result<bool> attempt() {
    enum Read : uint8_t { kHead, kCharter, kNodes };
    const std::optional<Time> since = std::exchange(answers_since_, std::nullopt);
    const Result<Search> search = await<Search>([&](Callback<Search> done) {
      etcd_->search(
          keys_.head(), [](const std::string& head, uint64_t, uint32_t) { return !head.empty(); },
          std::move(done));
    });
    // Unlike the search, this tells wrong settings from an outage.
    const Result<Outcome> seen =
        transact({.reads = {{keys_.head()}, {keys_.charter()}, keys_.nodes()}});
    LH_TRY(seen);
    LH_TRY(search);
    if (search->found || !seen->reads[kHead].empty()) return given_;
    answers_since_ = since.value_or(boot_time());
    const Duration watched = boot_time() - *answers_since_;

    if (const auto members = members_among(seen->reads[kNodes]); !members.empty()) {
      return fail(watched < kRefusalWait ? Errc::kUnavailable : Errc::kInvalidArgument,
                  "etcd has lost the map of an older cluster, whose member at {} is running. To "
                  "keep that cluster, start its other members or `leasehold forget` them. To "
                  "replace it, stop its nodes and wipe their segments first",
                  printable(members[0]));
    }
    if (!given_ && !options_.owns_etcd && watched < kReregisterTime)
      return fail(Errc::kUnavailable, "members may yet register");
    const std::vector<Entry>& entries = seen->reads[kCharter];
    Charter stored = entries.empty() ? Charter{} : charter_in(entries[0], seen->etcd);
    if (given_ && stored.grantor == 0) {
      return fail(Errc::kInvalidArgument,
                  "the order has ended: etcd has lost it, or a member of an older cluster has run");
    }
    // A later order may end before there is a cluster. Until then its charter serves for both.
    if (given_) stored.grantor = grantor_.id();
    const auto renewal = grantor_.renew(stored, seen->reads[kNodes], seen->etcd, boot_time());
    if (!renewal.ok()) {
      give_up_at_ = std::min(give_up_at_, boot_time() + kLastCharterWait);
      if (stored.grantor == grantor_.id() && boot_time() < give_up_at_)
        return fail(Errc::kUnavailable, "the first map has yet to be made");
    }
    LH_TRY(renewal);
    if (*renewal) LH_TRY(grant(**renewal, entries.empty() ? 0 : entries[0].revision, seen->etcd));
    given_ = true;
    options_.standing();
    return fail(Errc::kUnavailable, "too few of the cluster's nodes have started");
  }

 private:
  Result<> grant(Transaction charter, Revision replaced, uint64_t etcd) {
    charter.guards.push_back({.key = keys_.charter(), .revision = replaced});
    const Result<Outcome> granted = transact(std::move(charter));
    LH_TRY(granted);
    if (!granted->applied) return fail(Errc::kUnavailable, "etcd has changed meanwhile");
    if (granted->etcd != etcd) return fail(Errc::kUnavailable, "the URLs lead to two etcds");
    return {};
  }

  Result<Outcome> transact(Transaction transaction) {
    return await<Outcome>(
        [&](Callback<Outcome> done) { etcd_->transact(std::move(transaction), std::move(done)); });
  }

  const Keys keys_;
  const FoundingOptions& options_;
  Grantor grantor_;
  bool given_ = false;
  Time give_up_at_ = kNever;
  const std::unique_ptr<Etcd> etcd_;
  std::optional<Time> answers_since_;  // Without a break.
};

}  // namespace

Result<bool> found_cluster(const ClusterOptions& cluster, const FoundingOptions& options) {
  LH_TRY(check_options(cluster));
  Founder founder(cluster, options);
  while (true) {
    Result<bool> founded = founder.attempt();
    if (founded.ok() || founded.error().code != Errc::kUnavailable) return founded;
    LH_TRY(options.pause(founded.error().message));
  }
}

}  // namespace leasehold::control
