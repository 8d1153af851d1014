// Gets the cluster's map back into an etcd that is empty, or has gone back to a backup. The nodes
// have it in their segments.
//
// 1. A node that finds an older map than its own or a peer's, or one that was written for another
//    etcd, erases it, so that every node sees the loss.
// 2. It looks at each of its URLs, and turns to any etcd that still has the map.
// 3. If none has, it votes: it registers with the lineage of its own map.
// 4. Once enough members have voted (votes.h), the one with the newest map proposes.
// 5. Each voter then promises, in its segment, to adopt no map but one that has been put back.
// 6. Once all have promised, the proposer writes its map, above every epoch and term they know.
//
// So an etcd that was only out of reach finds no voter that will follow it again, and two maps do
// not serve at once. A member that is up may fail to vote only if no such etcd is left.
#pragma once

#include "control/context.h"
#include "control/editor.h"
#include "control/recovery/saved_state.h"
#include "control/recovery/votes.h"

namespace leasehold::control {

class Recovery {
 public:
  enum class Verdict : uint8_t { kGood, kEmpty, kStale, kForeign };

  // `look_again` asks for a new reading soon.
  Recovery(Context& context, SavedState& saved, std::function<void()> look_again)
      : context_(context), saved_(saved), look_again_(std::move(look_again)) {}

  void note_objects_of(uint64_t cluster) { objects_of_ = cluster; }
  // A peer holds that map, so any reading that is sent from now on must have it. Says
  // whether this node lacks it.
  bool note_peers_map(EditRun tip);
  // That of the node's map or objects, or 0.
  uint64_t cluster() const { return saved_.map().epoch != 0 ? saved_.map().cluster : objects_of_; }

  // For a head from that etcd, asked for at that time.
  Verdict judge(const Head& head, uint64_t etcd, uint32_t etcd_members, Time sent) const;
  // For a reading that is not good. An error means that this node must not take part.
  Result<> act(const Head& head, const Reading& reading);
  // For one that is.
  void end(Time sent);

  bool under_way() const { return began_.has_value(); }
  // Whether its readings must be complete. A node that knows of no cluster needs that only to
  // complain.
  bool needs_everyone() const {
    return under_way() && (cluster() != 0 || context_.now() >= next_roll_call_);
  }
  // Whether no etcd has a map, this node knows of none, and one is wanted. See charter.h.
  bool may_start_cluster(const Reading& reading) const;
  const Vote& vote() const { return vote_; }

 private:
  struct Heard {
    uint64_t cluster = 0;
    EditRun tip;
    Time at{0};
  };

  void send(Transaction transaction);
  void search();
  Result<> check_segment(Verdict verdict);
  void await_cluster(const Reading& reading);
  Result<> stay_out();
  bool may_do_without(const Turnout& turnout);
  void put_back(const Votes& votes, const Reading& reading);
  void complain(const std::string& text);

  Context& context_;
  SavedState& saved_;
  std::function<void()> look_again_;
  uint64_t objects_of_ = 0;
  std::vector<Heard> heard_;
  std::optional<Time> last_good_;  // When the last good reading was asked for.
  Vote vote_;
  std::optional<Time> began_;
  Pacer searching_;
  std::optional<Search> searched_;  // The last search since it began.
  Pacer sending_;
  Pacer pinging_;
  Time quiet_until_{0};  // No absent member has been found running, as far as is known until then.
  Timers timers_;
  Time next_complaint_{0};
  Time next_roll_call_{0};
};

}  // namespace leasehold::control
