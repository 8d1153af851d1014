// The client's copy of the partition map, and an endpoint for each member. A stale map costs a
// retry, never a wrong answer: each node checks its own part.
//
// No call spans two clusters, and the program is told when it has moved to another: the calls that
// are under way fail, or else the next one does. A failure among rpc::OwnSteps tells nobody.
#pragma once

#include <map>
#include <mutex>

#include "rpc/endpoint.h"
#include "wire/map_changes.h"

namespace leasehold::client {

using rpc::Endpoint;
using rpc::Stream;

class Call;

struct Routes {
  // All that most calls need of a partition, so that routing a key touches one cache line.
  struct Way {
    static constexpr uint16_t kNone = UINT16_MAX;
    Term term = 0;
    uint16_t head = kNone;  // If it is up.
    uint16_t tail = kNone;  // If it is another, and every copy is up and in sync.
    uint16_t copies = 0;
  };

  // How many ways a member is the head of.
  struct Duties {
    int heads = 0;
    int single_heads = 0;
  };

  PartitionMap map;
  Time adopted_at = boot_time();
  std::vector<Endpoint*> endpoints;  // One for each member.
  std::vector<bool> on_this_host;
  std::vector<Way> ways;
  std::vector<Duties> duties;  // For each member.

  // A lone node's partitions are all alike, so one of them stays in the cache for all.
  // Until the map has single partitions, a request for one goes to some node, which asks for them.
  const Partition& partition(PartitionId id) const {
    return map.partitions[id & (ways.size() - 1)];
  }
  const Way& way(PartitionId id) const { return ways[id & (ways.size() - 1)]; }
  PartitionId partition_count() const { return map.partition_count(); }
  bool has_singles() const { return partition_count() > kPartitions; }
  // Of the partitions of one kind: how many there are, and how many the member heads.
  size_t duties_in_all() const { return std::min<size_t>(ways.size(), kPartitions); }
  int duties_like(PartitionId id, uint16_t member) const {
    return is_single(id & (ways.size() - 1)) ? duties[member].single_heads : duties[member].heads;
  }
  Endpoint* endpoint(uint16_t member) const {
    return member == Way::kNone ? nullptr : endpoints[member];
  }
  Endpoint* head_of(PartitionId id) const { return endpoint(way(id).head); }
  // Whether the map lists that process as up.
  bool lists(const Endpoint& endpoint, uint64_t incarnation) const;
};

class Router {
 public:
  // Where the seeds lead to several clusters, it takes `cluster` if that is among them.
  Router(const std::vector<std::string>& seeds, wire::Credentials credentials, Transport transport,
         uint64_t cluster);

  // For a node's own client, before its first call. The node may not reach its advertised address.
  void reach_by_first_seed(std::string address) { own_address_ = std::move(address); }

  // The name of the caller's host, as its nodes have it.
  const std::string& host() const { return host_; }
  // Null before the first map has been fetched.
  std::shared_ptr<const Routes> current() const;
  // The current routes, fetched first if there are none, or if a node has shown a newer epoch and
  // they have not taken much of this client's time of late.
  Result<std::shared_ptr<const Routes>> routes(Call& call);
  // For a caller that would not pass the news of another cluster on.
  Result<std::shared_ptr<const Routes>> routes_of_any_cluster(Call& call);
  // Fails if the cluster is not the one that this call, or else the program, has known.
  Result<> check_cluster(Call& call);
  // Asks some node other than `avoid` whether the map has changed. True if it answered.
  bool refresh(Call& call, const Endpoint* avoid = nullptr);
  // Waits until some node has confirmed the map, or sent a newer one, since the call began.
  Result<> bring_up_to_date(Call& call);
  bool has_heard_of_newer(const Routes& routes) const { return newest_heard_ > routes.map.epoch; }
  bool was_confirmed_since(Time time) const { return answered_at_.load() >= time; }
  // For a call that is to see every key, once it has asked about the ordinary partitions: whether
  // any answer may have come under a map that has single ones too, for keys with that prefix.
  Result<bool> finds_singles(Call& call, std::string_view prefix = {});
  void note_epoch(Endpoint& from, uint32_t epoch);

  // The one that the program believes it is using. It takes no lock, so a forked child may ask.
  uint64_t announced() const { return announced_ != 0 ? announced_ : cluster_; }
  // The program may have missed whatever it was told since it believed in that one.
  void announce_again(uint64_t believed) {
    if (believed != 0) announced_ = believed;
  }
  size_t nodes() const { return nodes_; }  // In the current routes.
  // Whether the only cluster that answers is another one, on a few of this one's machines.
  bool met_a_borrower() const { return met_a_borrower_; }
  std::vector<Endpoint*> endpoints() const;

 private:
  Result<> fetch_first(Call& call);
  // Gives the node whose map to take.
  Result<Endpoint*> confirm(Call& call, const PartitionMap& map, Endpoint& found);
  // It takes the place of older routes, or else of `replaced`.
  Result<> take(wire::MapReply& reply, const PartitionMap& held, Endpoint& from,
                const Routes* replaced = nullptr);
  Result<> fetch(Call& call, Endpoint& from, bool seed);
  std::vector<Endpoint*> nodes_to_ask(Call& call, const Routes& routes, const Endpoint* avoid);
  // Takes the map of the first of them to answer, if that may be newer. False if that fails.
  bool follow(Call& call, const Routes& routes, const std::vector<Endpoint*>& nodes, bool newer);
  bool has_rested(const Call& call, Duration least, int times_the_last) const;
  void install(std::shared_ptr<Routes> routes, Endpoint& from, const Routes* replaced);
  Endpoint& endpoint(const std::string& address, NodeId id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const wire::Credentials credentials_;
  const Transport transport_;
  const std::string host_;
  std::vector<Endpoint*> seeds_;
  std::string own_address_;
  std::atomic<uint64_t> cluster_;
  std::atomic<uint64_t> announced_;
  std::atomic<uint32_t> epoch_{0};
  std::atomic<uint32_t> newest_heard_{0};  // The epoch of a reply, if it was above `epoch_`.
  std::atomic<size_t> nodes_{0};
  std::atomic<Endpoint*> has_newer_{nullptr};
  std::atomic<bool> fetching_{false};
  std::atomic<bool> met_a_borrower_{false};
  std::atomic<int64_t> refreshed_at_{0};
  std::atomic<Time> answered_at_{Time(0)};  // When the last that was answered began,
  std::atomic<Duration> refresh_took_{0s};  // and how long it took.
  std::atomic<int> failed_refreshes_{0};    // Since then, of those that timed out.
  std::atomic<int> failures_{0};            // And of any kind.
  std::atomic<const Endpoint*> failed_last_{nullptr};
  std::atomic<size_t> next_seed_{0};
  mutable Mutex mutex_;
  std::shared_ptr<const Routes> routes_ ABSL_GUARDED_BY(mutex_);
  std::map<std::pair<std::string, NodeId>, Endpoint> endpoints_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::client
