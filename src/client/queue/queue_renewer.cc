#include "client/queue/queue_renewer.h"

#include "base/error.h"
#include "client/core/fate.h"
#include "client/core/questions.h"

namespace leasehold::client {
namespace {

constexpr Duration kHandBackTime = 100ms;
constexpr Duration kLongestRenewal = 8s;
constexpr Duration kAbandonTimeout = 1s;
constexpr Duration kLongestAbandoning = 8s;

// The other nodes that are up, and held or now hold a partition that `head` headed `then`.
std::vector<Endpoint*> copies_behind(const Endpoint& head, const Routes& then, const Routes& now) {
  std::vector<Endpoint*> copies;
  for (PartitionId id = 0; id < then.partition_count(); ++id) {
    if (then.head_of(id) != &head) continue;
    for (const Routes* routes : {&then, &now}) {
      for (const Copy& copy : routes->partition(id).chain) {
        Endpoint* const node = routes->endpoints[copy.member];
        if (node != &head && routes->map.members[copy.member].up &&
            std::ranges::count(copies, node) == 0)
          copies.push_back(node);
      }
    }
  }
  return copies;
}

}  // namespace

Renewer::~Renewer() {
  if (!background_.stop()) return;
  std::vector<Abandoned> abandoned;
  {
    const Lock lock(mutex_);
    abandoned.swap(abandoned_);
  }
  send(for_their_copies(send(abandoned, kAbandonTimeout)), kAbandonTimeout);
  const std::shared_ptr<const Routes> tried = core_.router.current();
  if (hand_back_all()) return;
  // The items may have moved since their last renewal.
  Call call = Call::following_the_map(core_, kAbandonTimeout);
  core_.router.refresh(call);
  if (core_.router.current() != tried) hand_back_all();
}

bool Renewer::hand_back_all() {
  Words words;
  for (const std::shared_ptr<Claims>& claims : kept())
    claims->collect_returns(*core_.router.current(), words);
  Call call = Call::in_background(core_, kAbandonTimeout);
  return tell_heads(call, words).all_heard;
}

void Renewer::keep(const std::shared_ptr<Claims>& claims, Time due) {
  const Lock lock(mutex_);
  kept_.try_emplace(claims, ++numbered_);
  background_.wake_by(due);
}

void Renewer::hand_back(const std::shared_ptr<Claims>& claims) {
  Words words;
  claims->collect_returns(*core_.router.current(), words);
  Time due = kNever;
  if (!words.empty()) {
    Call call = Call::in_background(core_, kHandBackTime);
    due = tell_heads(call, words).next_due;
  }
  const Lock lock(mutex_);
  claims->holds_any() ? background_.wake_by(due) : void(kept_.erase(claims));
}

void Renewer::abandon(const std::shared_ptr<const Routes>& routes, Endpoint& node,
                      std::string_view queue, uint64_t claim) {
  const Lock lock(mutex_);
  auto list = std::ranges::find_if(abandoned_, [&](const Abandoned& each) {
    return each.node == &node && each.routes == routes;
  });
  if (list == abandoned_.end()) list = abandoned_.insert(list, {&node, routes});
  list->claims[std::string(queue)].push_back(claim);
  background_.wake_by(Time(0));
}

void Renewer::do_what_is_due() {
  {
    const Lock lock(mutex_);
    for (Abandoned& each : std::exchange(abandoned_, {}))
      background_.spawn(
          [this, each = std::move(each)]() mutable { send_until_heard(std::move(each)); });
  }
  renew_due();
}

std::vector<std::shared_ptr<Claims>> Renewer::kept() {
  const Lock lock(mutex_);
  std::erase_if(kept_, [](const auto& each) { return !each.first->holds_any(); });
  std::vector<std::pair<std::shared_ptr<Claims>, uint64_t>> numbered(kept_.begin(), kept_.end());
  std::ranges::sort(numbered, {}, [](const auto& each) { return each.second; });
  std::vector<std::shared_ptr<Claims>> all;
  all.reserve(numbered.size());
  for (auto& [claims, number] : numbered) all.push_back(std::move(claims));
  return all;
}

void Renewer::renew_due() {
  const auto busy = [this](Endpoint* head) {
    const auto task = busy_.find(head);
    if (task != busy_.end()) task->second = true;
    return task != busy_.end();
  };
  const std::shared_ptr<const Routes> routes = core_.router.current();
  const Time now = boot_time();
  Words words;
  Time next = kNever;
  for (const std::shared_ptr<Claims>& claims : kept())
    next = std::min(next, claims->collect_due(*routes, now, busy, words));
  for (auto& list : words) {
    busy_[list.first] = false;
    background_.spawn([this, own = Words{std::move(list)}] { renew(own); });
  }
  background_.wake_by(next);
}

void Renewer::renew(const Words& words) {
  Call call = Call::following_the_map(core_, kLongestRenewal);
  const Told told = tell_heads(call, words);
  const bool more_is_due = busy_.extract(words[0].first).mapped();
  background_.wake_by(more_is_due ? Time(0) : told.next_due);
  if (!told.all_heard) core_.router.refresh(call);
}

std::vector<Renewer::Abandoned> Renewer::send(std::span<const Abandoned> abandoned,
                                              Duration limit) {
  Call call = Call::in_background(core_, limit);
  Questions<wire::Hold> questions(call);
  std::vector<Abandoned> parts;
  for (const auto& [node, routes, by_queue] : abandoned) {
    for (const auto& [queue, claims] : by_queue) {
      for (std::span<const uint64_t> left = claims; !left.empty();) {
        const auto first = left.first(std::min<size_t>(left.size(), wire::kMaxTake));
        left = left.subspan(first.size());
        const std::vector<uint64_t> part(first.begin(), first.end());
        questions.add(*node, wire::Hold{queue, {}, part}, kNever);
        parts.push_back({node, routes, {{queue, part}}});
      }
    }
  }
  std::vector<Abandoned> unheard;
  const auto answers = questions.ask();
  for (size_t i = 0; i < answers.size(); ++i) {
    if (!is_settled(answers[i])) unheard.push_back(std::move(parts[i]));
  }
  return unheard;
}

// A node that has failed may have told its copies of leases that it did not get to send.
std::vector<Renewer::Abandoned> Renewer::for_their_copies(std::span<const Abandoned> unheard) {
  std::vector<Abandoned> told;
  const std::shared_ptr<const Routes> current = core_.router.current();
  for (const Abandoned& each : unheard) {
    for (Endpoint* copy : copies_behind(*each.node, *each.routes, *current))
      told.push_back({copy, current, each.claims});
  }
  return told;
}

void Renewer::send_until_heard(Abandoned abandoned) {
  const auto is_heard = [&](Duration limit) { return send({&abandoned, 1}, limit).empty(); };
  Endpoint& node = *abandoned.node;
  const Duration patience =
      kAbandonTimeout + core_.timeouts.allowance(node, effect_of(wire::Hold::kType), boot_time());
  if (is_heard(patience)) return;
  if (!rpc::Task::current()->interrupted()) send(for_their_copies({&abandoned, 1}), patience);
  for (Call call = Call::in_background(core_, kLongestAbandoning); call.pause().ok();) {
    if (is_heard(call.remaining())) return;
  }
  if (!rpc::Task::current()->interrupted()) return;
  const Lock lock(mutex_);
  abandoned_.push_back(std::move(abandoned));
}

}  // namespace leasehold::client
