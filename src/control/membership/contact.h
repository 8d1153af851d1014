// Finds out whether other members can reach this node at the address that it gives out.
//
// Invariant: while other members answer it, a node neither joins nor is ready until one of them has
// called it. So it asks them in turn to call. One that has reached itself at a member's address
// joins regardless, since it may hold the only copy of something.
#pragma once

#include "control/membership/pings.h"

namespace leasehold::control {

class Contact {
 public:
  explicit Contact(Context& context) : context_(context) {}

  void tick();
  void note_call(bool own) { (own ? reached_itself_ : made_) = true; }
  // A node that has restarted holds its first map back for a while, but asks its members at once.
  void note_offer(const PartitionMap& map) {
    if (context_.map->epoch == 0) offered_ = map.members;
  }
  // Takes the answers of all the members that are up.
  void note_answers(const std::vector<Pong>& pongs);
  // Answers another node's request for a call.
  Result<std::string> call_back(const nlohmann::json& request);

  // A peer has called, or this node has been the only member up. Once true, it stays so.
  bool made() const { return made_; }
  bool may_join() const {
    return made_ || reached_itself_ || untried_ == 0 || context_.listed() != nullptr;
  }
  // Whether that very process is the last that answered.
  bool has_met(const Member& member) const { return member.incarnation == met_; }

 private:
  void ask(const Member& member, size_t members);

  Context& context_;
  std::vector<Member> offered_;
  Pacer asking_;
  Pacer calling_;
  bool made_ = false;
  bool reached_itself_ = false;
  std::optional<uint64_t> met_;
  size_t turn_ = 0;
  size_t untried_ = 0;  // How many more must fail to answer before none is taken to be running.
  Time next_warning_ = kNever;
};

}  // namespace leasehold::control
