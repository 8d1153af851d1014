#include "control/order_desk.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "control/order_ticket.h"

namespace leasehold::control {
namespace {

constexpr size_t kMaxPendingOrders = 64;

// A giver keeps "means" through its retries, so that they mean what its first request did.
Result<Meaning> meaning_in(const nlohmann::json& request, const Context& context) {
  if (!request.contains("means")) {
    Result<Order> order = parse_order(request, context);
    LH_TRY(order);
    return Meaning{*std::move(order)};
  }
  const nlohmann::json& text = request["means"];
  std::string bytes;
  Meaning meaning;
  if (!text.is_string() || !absl::Base64Unescape(text.get<std::string>(), &bytes) ||
      !wire::decode(bytes, meaning) || !is_numbered(meaning.order.verb))
    return fail(Errc::kInvalidArgument, "what the order means is malformed");
  return meaning;
}

Callback<> with_empty_answer(Callback<std::string> done) {
  return [done = std::move(done)](const Result<>& result) {
    done(result.ok() ? Result<std::string>("{}") : result.error());
  };
}

}  // namespace

void OrderDesk::take(const nlohmann::json& request, Callback<std::string> done) {
  const Result<Meaning> meaning = meaning_in(request, context_);
  if (!meaning.ok()) return done(meaning.error());
  const Order& order = meaning->order;
  const Time now = context_.now();
  if (order.verb == Verb::kDrain && request.value("repeats", nlohmann::json()) == true) {
    const auto check = [this, id = order.node](Callback<std::string> checked) {
      check_drain_stands(context_, id, with_empty_answer(std::move(checked)));
    };
    return begin(check, now + kOrderTimeout, std::move(done));
  }
  const bool is_named = !is_numbered(order.verb) || request.contains("means");
  if (!is_confirmation(request)) {
    if (is_named) return done(ask_to_confirm(request, context_.self.incarnation, now));
    return begin(naming(request, order), now + kOrderTimeout, std::move(done));
  }
  if (!is_named) return done(fail(Errc::kInvalidArgument, "the order does not say what it means"));
  const Result<Time> deadline = deadline_of_order(request, context_.self.incarnation, now);
  if (!deadline.ok()) return done(deadline.error());
  begin(recording(*meaning, *deadline), *deadline, std::move(done));
}

OrderDesk::Attempt OrderDesk::naming(const nlohmann::json& request, const Order& order) {
  return [this, request, order](Callback<std::string> done) {
    name_state(context_, order,
               [this, request, done = std::move(done)](const Result<Meaning>& meaning) {
                 if (!meaning.ok()) return done(meaning.error());
                 nlohmann::json exact = request;
                 exact["means"] = absl::Base64Escape(wire::encode(*meaning));
                 done(ask_to_confirm(std::move(exact), context_.self.incarnation, context_.now()));
               });
  };
}

OrderDesk::Attempt OrderDesk::recording(const Meaning& meaning, Time deadline) {
  return [this, meaning, deadline](Callback<std::string> done) {
    record_order(context_, meaning, deadline, data_.report().kept_bytes,
                 with_empty_answer(std::move(done)));
  };
}

void OrderDesk::begin(Attempt attempt, Time deadline, Callback<std::string> done) {
  if (pending_.size() >= kMaxPendingOrders)
    return done(fail(Errc::kUnavailable, "too many requests are waiting for etcd"));
  try_once(pending_.insert(pending_.end(), {std::move(attempt), deadline, std::move(done)}));
}

void OrderDesk::tick() {
  for (auto pending = pending_.begin(); pending != pending_.end();) try_once(pending++);
}

void OrderDesk::try_once(std::list<Pending>::iterator pending) {
  if (!pending->pacer.start(context_.now())) return;
  const Attempt attempt = pending->attempt;  // Its answer may end `pending` at once.
  attempt([this, pending](const Result<std::string>& answer) {
    if (!answer.ok() && answer.error().code == Errc::kUnavailable &&
        context_.now() < pending->deadline)
      return pending->pacer.finish(context_.now() + kRetryPeriod);
    const Callback<std::string> done = std::move(pending->done);
    pending_.erase(pending);
    done(answer);
  });
}

}  // namespace leasehold::control
