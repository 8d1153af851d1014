#include "client/queue/queue_claims.h"

#include <map>

#include "client/core/questions.h"

namespace leasehold::client {
namespace {

constexpr Duration kTellAgainAfter = 100ms;

// The words for one node and one queue.
struct HoldRequest {
  Endpoint* node;
  wire::Hold hold;
  std::vector<const Word*> words;
  Duration least_ttl = kNever;
};

void add_requests(Endpoint* node, std::span<const Word> words, std::vector<HoldRequest>& requests) {
  std::map<std::string_view, size_t> latest;
  for (const Word& word : words) {
    const std::string_view queue = word.claims->queue();
    size_t& index = latest.try_emplace(queue, requests.size()).first->second;
    if (index == requests.size() || requests[index].words.size() == wire::kMaxTake) {
      index = requests.size();
      requests.push_back({node, {queue}});
    }
    HoldRequest& request = requests[index];
    request.hold.items.push_back(word.lease);
    request.words.push_back(&word);
    request.least_ttl = std::min(request.least_ttl, word.ttl);
  }
}

std::vector<Word>& list_for(Endpoint* node, Words& words) {
  const auto list = std::ranges::find(words, node, &Words::value_type::first);
  return (list != words.end() ? *list : words.emplace_back(node, std::vector<Word>())).second;
}

// A copy honours the leases of a head that has failed, and by then their taker may have left.
Words hand_backs_for_copies(const Routes& routes, const Words& words) {
  Words for_copies;
  for (const auto& [head, its_words] : words) {
    for (const Word& word : its_words) {
      if (word.lease.time > 0s) continue;
      for (const Copy& copy : routes.partition(word.lease.item.partition).chain) {
        Endpoint* node = routes.endpoints[copy.member];
        if (node != head && routes.map.members[copy.member].up)
          list_for(node, for_copies).push_back(word);
      }
    }
  }
  return for_copies;
}

}  // namespace

// Rounded down, so that many leases go in one message.
Time Claims::renewal_time(Time since, Duration ttl) {
  const Time due = since + ttl / 3;
  return due - due % std::max<Duration>(ttl / 8, 1ns);
}

size_t Claims::add(const wire::Held& lease, Duration ttl, Time since) {
  const Lock lock(mutex_);
  claims_.push_back({lease, ttl, renewal_time(since, ttl)});
  return claims_.size() - 1;
}

void Claims::replace(size_t number, const wire::Held& lease, Duration ttl, Time since) {
  const Lock lock(mutex_);
  claims_[number] = {lease, ttl, renewal_time(since, ttl)};
}

Claims::State Claims::state(size_t number) const {
  const Lock lock(mutex_);
  return claims_[number].state;
}

wire::Held Claims::lease(size_t number) const {
  const Lock lock(mutex_);
  return claims_[number].lease;
}

wire::Held Claims::share(size_t number) {
  const Lock lock(mutex_);
  claims_[number].lease.shared = true;
  return claims_[number].lease;
}

wire::Held Claims::inherited(size_t number) const {
  wire::Held lease = claims_[number].lease;
  lease.shared = true;
  return lease;
}

void Claims::mark_ended(size_t number, State state) {
  const Lock lock(mutex_);
  claims_[number].state = state;
}

void Claims::mark_returning(Claim& claim, wire::Return why) {
  if (claim.state != State::kHeld) return;
  claim.state = State::kReturning;
  claim.lease.time = 0s;
  claim.lease.why = why;
  claim.due = Time(0);
}

void Claims::mark_returning(size_t number, wire::Return why) {
  const Lock lock(mutex_);
  mark_returning(claims_[number], why);
}

void Claims::mark_returning(wire::Return why) {
  const Lock lock(mutex_);
  for (Claim& claim : claims_) mark_returning(claim, why);
}

void Claims::forget_held() {
  const Lock lock(mutex_);
  for (Claim& claim : claims_) {
    if (claim.state == State::kHeld) claim.state = State::kReturned;
  }
}

bool Claims::holds_any() const {
  const Lock lock(mutex_);
  return std::ranges::any_of(claims_,
                             [](const Claim& each) { return each.state < State::kReturned; });
}

void Claims::collect(size_t number, Endpoint* head, Words& words) {
  Claim& claim = claims_[number];
  list_for(head, words)
      .push_back({shared_from_this(), number, claim.lease, claim.ttl, claim.renewing > 0});
  claim.renewing += claim.state == State::kHeld ? 1 : 0;
  claim.due = kNever;
}

void Claims::collect_returns(const Routes& routes, Words& words) {
  const Lock lock(mutex_);
  for (size_t i = 0; i < claims_.size(); ++i) {
    if (claims_[i].state == State::kReturning)
      collect(i, routes.head_of(claims_[i].lease.item.partition), words);
  }
}

void Claims::collect_waiting(const Routes& routes, Words& words) {
  const Lock lock(mutex_);
  for (size_t i = 0; i < claims_.size(); ++i) {
    Claim& claim = claims_[i];
    if (claim.state != State::kHeld || std::exchange(claim.waiting, true)) continue;
    claim.lease.why = wire::Return::kUnread;
    collect(i, routes.head_of(claim.lease.item.partition), words);
  }
}

void Claims::collect_ending(const Routes& routes, Words& words) {
  const Lock lock(mutex_);
  for (size_t i = 0; i < claims_.size(); ++i) {
    Claim& claim = claims_[i];
    if (claim.state != State::kHeld) continue;
    claim.lease.why = wire::Return::kFailed;
    if (claim.waiting) collect(i, routes.head_of(claim.lease.item.partition), words);
  }
}

std::vector<size_t> Claims::waiting() const {
  const Lock lock(mutex_);
  std::vector<size_t> numbers;
  for (size_t i = 0; i < claims_.size(); ++i) {
    if (claims_[i].state == State::kHeld && claims_[i].waiting) numbers.push_back(i);
  }
  return numbers;
}

Time Claims::collect_due(const Routes& routes, Time now, absl::FunctionRef<bool(Endpoint*)> busy,
                         Words& words) {
  const Lock lock(mutex_);
  Time next = kNever;
  for (size_t i = 0; i < claims_.size(); ++i) {
    const Claim& claim = claims_[i];
    if (claim.state >= State::kReturned) continue;
    if (claim.due > now) {
      next = std::min(next, claim.due);
    } else if (Endpoint* head = routes.head_of(claim.lease.item.partition); !busy(head)) {
      collect(i, head, words);
    }
  }
  return next;
}

Time Claims::settle(const Word& word, Time sent, std::optional<Duration> ttl,
                    wire::Standing standing) {
  const Lock lock(mutex_);
  Claim& claim = claims_[word.number];
  if (claim.lease.claim != word.lease.claim) return kNever;
  const bool renewal = word.lease.time > 0s;
  if (renewal) --claim.renewing;
  if (renewal && ttl && word.lease.why != wire::Return::kUnread) claim.waiting = false;
  if (claim.state != (renewal ? State::kHeld : State::kReturning)) return kNever;
  if (renewal && word.lease.shared && standing > wire::Standing::kLive) {
    claim.state = State::kOver;
    return kNever;
  }
  if (renewal && ttl) return claim.due = renewal_time(sent, claim.ttl = *ttl);
  if (!renewal) {
    claim.failing_since = std::min(claim.failing_since, sent);
    // What could not be handed back has expired by then.
    if ((ttl && !word.overtakes) || sent - claim.failing_since > 2 * claim.ttl) {
      claim.state = State::kReturned;
      return kNever;
    }
  }
  return claim.due = boot_time() + std::min(kTellAgainAfter, claim.ttl / 8);
}

Told tell_heads(Call& call, const Words& words) {
  std::vector<HoldRequest> requests;
  for (const auto& [head, its_words] : words) add_requests(head, its_words, requests);
  const size_t to_heads = requests.size();
  const Words for_copies = hand_backs_for_copies(*call.core().router.current(), words);
  for (const auto& [copy, its_words] : for_copies) add_requests(copy, its_words, requests);
  Questions<wire::Hold> questions(call);
  for (const HoldRequest& request : requests) {
    if (request.node == nullptr) continue;
    questions.add(*request.node, request.hold,
                  std::clamp<Duration>(request.least_ttl / 4, 100ms, 2s));
  }
  const auto answers = questions.ask();
  auto answer = answers.begin();
  Told told;
  for (const HoldRequest& request : std::span(requests).first(to_heads)) {
    const Result<wire::Standings>* reply = request.node != nullptr ? &*answer++ : nullptr;
    const bool heard =
        reply != nullptr && reply->ok() && (*reply)->items.size() == request.words.size();
    const auto ttl = heard ? std::optional((*reply)->ttl) : std::nullopt;
    told.all_heard &= heard;
    for (size_t i = 0; i < request.words.size(); ++i) {
      const Word& word = *request.words[i];
      const wire::Standing standing = heard ? (*reply)->items[i] : wire::Standing::kUnsure;
      told.next_due =
          std::min(told.next_due, word.claims->settle(word, call.started(), ttl, standing));
    }
  }
  return told;
}

}  // namespace leasehold::client
