#include "control/membership/contact.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/units.h"

namespace leasehold::control {
namespace {

using nlohmann::json;

constexpr Duration kFirstWarning = 2s;
constexpr Duration kWarningPeriod = 10s;

}  // namespace

void Contact::tick() {
  if (made_) return;
  std::vector<const Member*> others;
  for (const Member& member : context_.map->epoch == 0 ? offered_ : context_.map->members) {
    if (member.up && member.id != context_.self.id) others.push_back(&member);
  }
  if (others.empty()) {
    untried_ = 0;
    next_warning_ = kNever;
    made_ = context_.listed() != nullptr && context_.listed()->up;
    return;
  }
  const Time now = context_.now();
  if (next_warning_ == kNever) next_warning_ = now + kFirstWarning;
  if (now >= next_warning_) {
    next_warning_ = now + kWarningPeriod;
    spdlog::warn(
        "not ready: no other member has reached this node at {}. Check --listen, --advertise and "
        "firewalls, and that the address is not loopback here, as a machine's own name often is. "
        "If the other members are gone, `leasehold forget` each",
        printable(context_.self.address));
  }
  if (asking_.start(now)) ask(*others[(context_.self.id + turn_++) % others.size()], others.size());
}

void Contact::ask(const Member& member, size_t members) {
  const Member& self = context_.self;
  const json request{{"op", "call_back"},
                     {"id", self.id},
                     {"incarnation", self.incarnation},
                     {"address", self.address}};
  context_.peers.call(
      member, request.dump(),
      [this, members, incarnation = member.incarnation](const Result<std::string>& reply) {
        const bool answered = reply_field(reply, "calling") == true;
        if (answered) met_ = incarnation;
        untried_ = answered ? members : std::max<size_t>(std::min(untried_, members), 1) - 1;
        // After a restart of all, none answers until the editor has got to run.
        asking_.finish(context_.now() + (answered       ? kPingPeriod
                                         : untried_ > 0 ? 0s
                                                        : kPeerTimeout));
      });
}

void Contact::note_answers(const std::vector<Pong>& pongs) {
  const bool some_run = std::ranges::count(pongs, Pong::Kind::kRunning, &Pong::kind) > 0;
  untried_ = some_run ? pongs.size() : 0;
}

Result<std::string> Contact::call_back(const json& request) {
  const json id = request.value("id", json());
  const json incarnation = request.value("incarnation", json());
  const json address = request.value("address", json());
  if (!id.is_number_unsigned() || !incarnation.is_number_unsigned() || !address.is_string())
    return fail(Errc::kInvalidArgument, "expected an id, an incarnation and an address");
  // One at a time, so that silent addresses do not hold up this node's other calls.
  if (calling_.start(context_.now())) {
    ping(context_, {.id = id, .incarnation = incarnation, .address = address},
         [this](const Pong&) { calling_.finish(context_.now()); });
  }
  return json{{"calling", true}}.dump();
}

}  // namespace leasehold::control
