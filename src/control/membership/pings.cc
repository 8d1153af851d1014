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

uint64_t number_in(const json& fields, const char* name) {
  const auto found = fields.find(name);
  return found != fields.end() && found->is_number_unsigned() ? found->get<uint64_t>() : 0;
}

Duration lag_in(const json& fields) {
  return Duration(std::min<uint64_t>(number_in(fields, "lag_ns"), Duration(1h).count()));
}

}  // namespace

bool nothing_listens(const Error& error) { return error.reason == Reason::kNothingListens; }

void pad(json& request) { request["padding"] = std::string(20'000, ' '); }

std::optional<Comparison> comparison_in(const json& request) {
  const auto about = request.find("about");
  if (about == request.end()) return std::nullopt;
  return Comparison{number_in(request, "about"),
                    {number_in(request, "from"), lag_in(request)},
                    request.contains("padding")};
}

std::string pong_text(uint64_t kept_bytes, const Lineage& lineage, bool stopping, bool hung,
                      const std::optional<Load>& load, bool large) {
  const EditRun tip = lineage.empty() ? EditRun{} : lineage.back();
  json pong{
      {"kept_bytes", kept_bytes}, {"epoch", tip.last}, {"run", tip.id}, {"stopping", stopping}};
  if (hung) pong["hung"] = true;
  if (load) pong.update({{"lag_ns", load->lag.count()}, {"work_rate", load->work_rate}});
  if (large) pad(pong);
  return pong.dump();
}

std::vector<Member> some_others(const Context& context, size_t count, NodeId except) {
  std::vector<Member> others = others_up(context);
  std::erase_if(others, [except](const Member& each) { return each.id == except; });
  if (others.size() <= count) return others;
  std::vector<Member> sample;
  for (size_t i = 0; i < count; ++i)
    sample.push_back(others[(context.self.id / 2 + i * others.size() / count) % others.size()]);
  return sample;
}

void ping(Context& context, const Member& member, std::function<void(const Pong&)> done,
          PingOptions options) {
  auto named = [done = std::move(done), id = member.id](Pong pong) {
    pong.from = id;
    done(pong);
  };
  auto answered = [done = std::move(named)](const Result<std::string>& reply) {
    using enum Pong::Kind;
    if (!reply.ok()) {
      // Any other failure may be this node's own, as when it has no file to spare.
      const bool refused =
          nothing_listens(reply.error()) || reply.error().reason == Reason::kAnotherNode;
      return done({refused ? kRefused : kSilent, 0, reply.error()});
    }
    json fields = json::parse(*reply, nullptr, false);
    if (!fields.is_object()) return done({kSilent});
    const json kept = fields["kept_bytes"];
    const json epoch = fields["epoch"];
    const json run = fields["run"];
    // Otherwise it is too busy, or is stopping.
    const bool running =
        kept.is_number_unsigned() && epoch.is_number_unsigned() && run.is_number_unsigned();
    if (!running) return done({kSilent});
    done({.kind = kRunning,
          .kept_bytes = kept,
          .map = {run, epoch},
          .stopping = fields["stopping"] == true,
          .load = {lag_in(fields), number_in(fields, "work_rate")},
          .hung = fields["hung"] == true});
  };
  json request{{"op", "ping"}};
  // That a node reaches itself does not show that others can.
  if (member.incarnation == context.self.incarnation) request["own"] = true;
  if (options.asks_for_survey) request["survey"] = true;
  if (const std::optional<Comparison>& asked = options.comparison) {
    request.update({{"about", asked->about},
                    {"from", asked->sender.peer},
                    {"lag_ns", asked->sender.wait.count()}});
    options.full_sized = asked->is_large;
  }
  if (options.full_sized) pad(request);
  const auto call = options.for_health ? &Peers::call_for_health : &Peers::call;
  (context.peers.*call)(member, request.dump(), std::move(answered));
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
  if (others_up(context).size() <= kSample) return ping_all(context, done);
  ping_each(context, some_others(context, kSample),
            [&context, done](const std::vector<Pong>& pongs) {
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
