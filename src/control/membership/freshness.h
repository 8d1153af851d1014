// Knows the last instant at which the node's map was certainly the newest, and for how long the
// node may serve. That is kFreshness from its sponsors' word, within kSponsoredTime of that
// instant. If it does not lean on sponsors, it is also kFreshness from that instant. The editor
// waits longer before it does without a node: see planner/sponsors.h.
//
// A linearizable read of etcd gives such an instant: the one before it was sent. So does the word
// of every member that is up, or that an edit in doubt would admit. Such an edit does no harm while
// none of them has seen it, since only they could act on it, and each stops vouching first. The
// map's spokesman gathers that word and the others ask the spokesman, so a round costs two calls a
// node. Whoever finds a peer with a newer map takes it, so that they come to vouch for the same
// one.
//
// One member may be left out if it and those that are down are fewer than `copies`, and all the
// rest promise to adopt no newer map for a while. That member may have edited the map. But only
// those few have then adopted the edit, and they can acknowledge no write. The planner sees to it
// that they admit no new node to help them. Such a promise shows nothing of the map, so it gives
// kFreshness and no more.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "control/membership/sponsorship.h"

namespace leasehold::control {

class Freshness {
 public:
  struct Events {
    std::function<void(PartitionMap)> adopt;
    std::function<void()> time_changed;
    std::function<void()> look_again;  // At etcd.
  };
  Freshness(Context& context, Events events);

  // Passes a newer map to `adopt`, at once or when this node's promises have run out.
  void offer(PartitionMap map);
  void note_poll(Time sent) { polled_since_ = polled_since_.value_or(sent); }
  // A read sent at `sent` showed the adopted map, and perhaps an outsider in the editor's seat.
  void read_from_etcd(Time sent, bool outsider_seated, const Entry& notice);
  // Asks peers if etcd is late. A shunned node asks them too, and is called back, to see whether
  // calls pass both ways.
  void tick();
  void ask_sponsors() { sponsorship_.tick(); }  // A part of tick().
  Result<std::string> answer(const nlohmann::json& request);
  std::string share_map() const;

  const std::shared_ptr<const PartitionMap>& held_back() const { return held_back_; }
  Time serve_until() const;
  bool is_sponsored() const { return sponsorship_.suffices(); }
  bool is_behind() const { return ahead_ && ahead_->second > context_.map->epoch; }
  uint32_t reconnected() const { return reconnected_; }

 private:
  struct Tally {
    bool all_vouched = true;
    std::vector<NodeId> silent;
  };

  std::optional<Time> confirmed() const { return std::max(read_, vouched_); }
  nlohmann::json request_for(const Member& peer) const;
  void ask_everyone(std::function<void(Tally)> done);
  void try_reconnecting(uint32_t epoch);
  void call_back(NodeId caller);
  void gather_word();
  const Member* gatherer() const;
  void ask_gatherer(const Member& peer);
  void note_epoch(const Member& peer, const nlohmann::json& epoch);
  void take_word();
  bool needs_vouching() const;
  void note_vouching(Time instant, bool by_all);
  void catch_up();

  Context& context_;
  Events events_;
  Sponsorship sponsorship_;
  Pacer asking_;
  Pacer fetching_;
  std::optional<NodeId> left_out_;  // Of the next round, since it did not answer.
  Time started_;
  Time promised_until_{0};
  std::shared_ptr<const PartitionMap> held_back_;
  std::optional<std::pair<Member, uint32_t>> ahead_;  // A peer that had a newer map, and its epoch.
  std::optional<Time> polled_since_;                  // The first poll that has confirmed nothing.
  std::optional<Time> read_;
  std::optional<Time> vouched_;
  std::optional<Time> promised_;  // By all but one.
  Time confirmed_until_{0};       // The time to serve that read_ and vouched_ have given.
  Time sponsored_until_{0};
  Time grace_end_{0};
  std::map<NodeId, Time> called_back_at_;
  uint32_t reconnected_ = 0;
};

}  // namespace leasehold::control
