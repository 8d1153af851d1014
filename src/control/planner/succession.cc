#include "control/planner/succession.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/units.h"
#include "control/membership/pings.h"
#include "control/planner/planner.h"

namespace leasehold::control {

Result<> Succession::tick() {
  if (!looked_for_original_) look_for_original();
  if (has_address_ || context_.listed() != nullptr) return health_;
  const std::vector<Member>& members = context_.map->members;
  const auto predecessor = std::ranges::find(members, context_.self.address, &Member::address);
  if (predecessor == members.end() || !asking_.start(context_.now())) return health_;
  ping(context_, context_.self, [this, member = *predecessor](const Pong& pong) {
    has_address_ = pong.kind == Pong::Kind::kRunning;
    if (has_address_ && !same_machine(member, context_.self)) {
      spdlog::warn(
          "node {}, of another machine, had this address. If it may have the only copy of "
          "something, this node waits until it is back elsewhere, or `leasehold forget` names it",
          id_text(member.id));
    }
    if (has_address_) return;
    // Until it is admitted, its own entry stands for any process with its id, and so for this one.
    if (member.id == context_.self.id && is_candidate(member))
      return asking_.finish(context_.now() + kPingPeriod);
    ask(member);
  });
  return health_;
}

const Member* Succession::original() const {
  const auto index = context_.map->find(context_.self.id);
  if (!index || context_.map->members[*index].address == context_.self.address) return nullptr;
  return &context_.map->members[*index];
}

void Succession::look_for_original() {
  const Member* member = original();
  looked_for_original_ = context_.listed() != nullptr;
  if (member == nullptr || !looking_.start(context_.now())) return;
  ping(context_, *member, [this, address = member->address](const Pong& pong) {
    looked_for_original_ = pong.kind != Pong::Kind::kRunning;
    if (looked_for_original_) return;
    health_ = fail(Errc::kInvalidArgument,
                   "cannot use the segment: it is a copy of that of node {}, which is running at "
                   "{}; wipe it",
                   id_text(context_.self.id), printable(address));
  });
}

void Succession::ask(const Member& predecessor) {
  ping(context_, predecessor, [this, id = predecessor.id](const Pong& pong) {
    asking_.finish(context_.now() + kPingPeriod);
    const std::string address = printable(context_.self.address);
    if (pong.kind == Pong::Kind::kRunning) {
      health_ = fail(Errc::kInvalidArgument, "node {} is running at {}; check --advertise",
                     id_text(id), address);
    } else if (!std::exchange(warned_, true)) {
      spdlog::warn(
          "this node cannot reach itself at {}, so it cannot yet take the place of node {}; check "
          "--advertise, or forget that node",
          address, id_text(id));
    }
  });
}

uint32_t Succession::outlived() const {
  if (context_.listed() != nullptr) return 0;
  uint32_t epoch = 0;
  for (const Member& member : context_.map->members) {
    const bool predecessor =
        member.address == context_.self.address ? has_address_ : member.id == context_.self.id;
    if (predecessor && !member.up) epoch = std::max(epoch, member.changed);
  }
  return epoch;
}

}  // namespace leasehold::control
