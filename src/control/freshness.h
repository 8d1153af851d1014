// Knows the last instant at which the node's map was certainly the newest. The node serves for
// kFreshness from then, and the editor waits longer than that before it does without a node.
//
// A linearizable read of etcd gives such an instant: the one before it was sent. So does the word
// of every member that is up, because the next edit can only come from one of them, and a member
// stops vouching before it tries one. The map's spokesman gathers that word and the others ask the
// spokesman, so a round costs two calls a node.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "control/context.h"

namespace leasehold::control {

class Freshness {
 public:
  // `may_have_edited` says whether an edit that this node sent could be in etcd unseen.
  Freshness(Context& context, std::function<bool()> may_have_edited)
      : context_(context), may_have_edited_(std::move(may_have_edited)) {}

  // A read sent at `sent` showed the adopted map, and perhaps an outsider in the editor's seat.
  void read_from_etcd(Time sent, bool outsider_seated);
  // Asks peers if etcd is late. A shunned node asks them too, to see whether it can reach them.
  void tick();
  Result<std::string> answer(const nlohmann::json& request);

  Time serve_until() const;
  bool vouched_lately() { return vouched_ && context_.now() < *vouched_ + kFreshness; }
  uint32_t reconnected() const { return reconnected_; }

 private:
  struct Tally {
    bool all_answered = true;
    bool all_vouched = true;
  };

  std::optional<Time> confirmed() const { return std::max(read_, vouched_); }
  std::string request_for(const Member& peer) const;
  void ask_everyone(std::function<void(Tally)> done);
  void ask_spokesman(const Member& peer);

  Context& context_;
  std::function<bool()> may_have_edited_;
  Pacer asking_;
  std::optional<Time> read_;
  std::optional<Time> vouched_;
  Time grace_end_{0};
  uint32_t reconnected_ = 0;
};

}  // namespace leasehold::control
