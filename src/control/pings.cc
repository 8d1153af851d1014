#include "control/pings.h"

#include <nlohmann/json.hpp>

namespace leasehold::control {

using nlohmann::json;

std::string pong_text(uint64_t kept_bytes, const Lineage& lineage) {
  const EditRun tip = lineage.empty() ? EditRun{} : lineage.back();
  return json{{"kept_bytes", kept_bytes}, {"epoch", tip.last}, {"run", tip.id}}.dump();
}

void ping(Context& context, const Member& member, std::function<void(const Pong&)> done) {
  auto answered = [&context, done = std::move(done),
                   sent = context.now()](const Result<std::string>& reply) {
    using enum Pong::Kind;
    if (!reply.ok())
      return done({context.now() - sent < kPeerTimeout / 2 ? kRefused : kSilent, 0, reply.error()});
    const json kept = reply_field(reply, "kept_bytes");
    const json epoch = reply_field(reply, "epoch");
    const json run = reply_field(reply, "run");
    // Otherwise it is too busy, or is stopping.
    const bool running =
        kept.is_number_unsigned() && epoch.is_number_unsigned() && run.is_number_unsigned();
    done(running ? Pong{kRunning, kept, std::nullopt, {run, epoch}} : Pong{kSilent});
  };
  // That a node reaches itself does not show that others can.
  const bool own = member.incarnation == context.self.incarnation;
  context.peers.call(member, own ? R"({"op": "ping", "own": true})" : R"({"op": "ping"})",
                     std::move(answered));
}

void ping_each(Context& context, const std::vector<Member>& members, const Pongs& done) {
  if (members.empty()) return done({});
  const auto pongs = std::make_shared<std::vector<Pong>>();
  for (const Member& member : members) {
    ping(context, member, [pongs, done, expected = members.size()](const Pong& pong) {
      pongs->push_back(pong);
      if (pongs->size() == expected) done(*pongs);
    });
  }
}

void ping_all(Context& context, const Pongs& done) {
  std::vector<Member> others = context.map->members;
  std::erase_if(others, [&](const Member& each) { return !each.up || each.id == context.self.id; });
  ping_each(context, others, done);
}

json reply_field(const Result<std::string>& reply, const char* name) {
  if (!reply.ok()) return nullptr;
  json parsed = json::parse(*reply, nullptr, false);
  return parsed.is_object() ? parsed[name] : json();
}

}  // namespace leasehold::control
