#include "control/membership/pings.h"

#include <nlohmann/json.hpp>

namespace leasehold::control {

namespace {

using nlohmann::json;

constexpr size_t kSample = 8;

std::vector<Member> others_up(const Context& context) {
  std::vector<Member> others = context.map->members;
  std::erase_if(others, [&](const Member& each) { return !each.up || each.id == context.self.id; });
  return others;
}

}  // namespace

bool nothing_listens(const Error& error) { return error.reason == Reason::kNothingListens; }

void pad(json& request) { request["padding"] = std::string(20'000, ' '); }

std::string pong_text(uint64_t kept_bytes, const Lineage& lineage, bool stopping) {
  const EditRun tip = lineage.empty() ? EditRun{} : lineage.back();
  return json{
      {"kept_bytes", kept_bytes}, {"epoch", tip.last}, {"run", tip.id}, {"stopping", stopping}}
      .dump();
}

void ping(Context& context, const Member& member, std::function<void(const Pong&)> done,
          PingOptions options) {
  auto named = [done = std::move(done), id = member.id](Pong pong) {
    pong.from = id;
    done(pong);
  };
  auto answered = [&context, done = std::move(named),
                   sent = context.now()](const Result<std::string>& reply) {
    using enum Pong::Kind;
    if (!reply.ok())
      return done({context.now() - sent < kPeerTimeout / 2 ? kRefused : kSilent, 0, reply.error()});
    json fields = json::parse(*reply, nullptr, false);
    if (!fields.is_object()) return done({kSilent});
    const json kept = fields["kept_bytes"];
    const json epoch = fields["epoch"];
    const json run = fields["run"];
    // Otherwise it is too busy, or is stopping.
    const bool running =
        kept.is_number_unsigned() && epoch.is_number_unsigned() && run.is_number_unsigned();
    done(running ? Pong{kRunning, kept, std::nullopt, {run, epoch}, fields["stopping"] == true}
                 : Pong{kSilent});
  };
  json request{{"op", "ping"}};
  // That a node reaches itself does not show that others can.
  if (member.incarnation == context.self.incarnation) request["own"] = true;
  if (options.asks_for_survey) request["survey"] = true;
  if (options.full_sized) pad(request);
  context.peers.call(member, request.dump(), std::move(answered));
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

void ping_all(Context& context, const Pongs& done) { ping_each(context, others_up(context), done); }

void ping_enough(Context& context, const Pongs& done) {
  const std::vector<Member> others = others_up(context);
  if (others.size() <= kSample) return ping_each(context, others, done);
  std::vector<Member> sample;
  for (size_t i = 0; i < kSample; ++i)
    sample.push_back(others[(context.self.id / 2 + i * others.size() / kSample) % others.size()]);
  ping_each(context, sample, [&context, done](const std::vector<Pong>& pongs) {
    const size_t running = std::ranges::count(pongs, Pong::Kind::kRunning, &Pong::kind);
    2 * running >= kSample ? done(pongs) : ping_all(context, done);
  });
}

json reply_field(const Result<std::string>& reply, const char* name) {
  if (!reply.ok()) return nullptr;
  json parsed = json::parse(*reply, nullptr, false);
  return parsed.is_object() ? parsed[name] : json();
}

}  // namespace leasehold::control
