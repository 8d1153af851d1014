#include "client/writes/abandoned_writes.h"

#include "client/core/fate.h"
#include "client/core/janitor.h"
#include "client/core/questions.h"

namespace leasehold::client {
namespace {

constexpr Duration kBetweenFences = 10s;

// One attempt at each.
void fence(Core& core, std::span<const AbandonedWrites::Write> writes) {
  Call call = Call::in_background(core, kLongestChore);
  const std::shared_ptr<const Routes> routes = core.router.current();
  Questions<wire::Recall> fences(call);
  std::vector<const AbandonedWrites::Write*> asked;
  for (const AbandonedWrites::Write& write : writes) {
    const PartitionId partition = routes->map.partition_of(hash_key(write.key));
    Endpoint* const head = routes->head_of(partition);
    if (head == nullptr) continue;
    fences.add(*head, write.sent.fence(write.key, routes->partition(partition).term, *head),
               kNever);
    asked.push_back(&write);
  }
  const auto answers = fences.ask();
  for (size_t i = 0; i < asked.size(); ++i) {
    if (is_settled(answers[i]))
      core.part<AbandonedWrites>().note_fenced(asked[i]->key, asked[i]->sent.id);
  }
}

}  // namespace

void AbandonedWrites::add(std::string_view key, const SentWrite& sent, Time until, Time now) {
  const Lock lock(mutex_);
  if (by_key_.empty()) looked_at_ = now;
  OfKey& writes = by_key_[std::string(key)];
  writes.sent.push_back(sent);
  writes.until = std::max(writes.until, until);
  keys_ = by_key_.size();
}

std::vector<AbandonedWrites::Write> AbandonedWrites::take_old(Time now) {
  std::vector<Write> old;
  const Lock lock(mutex_);
  if (now - looked_at_ < kBetweenFences) return old;
  looked_at_ = now;
  for (const auto& [key, writes] : by_key_) {
    if (writes.until > now) continue;
    for (const SentWrite& sent : writes.sent) old.push_back({key, sent});
  }
  return old;
}

std::vector<SentWrite> AbandonedWrites::writes_of(std::string_view key) const {
  const Lock lock(mutex_);
  const auto found = by_key_.find(key);
  return found != by_key_.end() ? found->second.sent : std::vector<SentWrite>();
}

std::vector<std::string> AbandonedWrites::keys_with(std::string_view prefix) const {
  const Lock lock(mutex_);
  std::vector<std::string> keys;
  for (auto each = by_key_.lower_bound(prefix);
       each != by_key_.end() && each->first.starts_with(prefix); ++each)
    keys.push_back(each->first);
  return keys;
}

void AbandonedWrites::note_fenced(std::string_view key, uint64_t id) {
  const Lock lock(mutex_);
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return;
  std::erase_if(found->second.sent, [id](const SentWrite& each) { return each.id == id; });
  if (found->second.sent.empty()) by_key_.erase(found);
  keys_ = by_key_.size();
}

Time fence_old_writes(Core& core, rpc::Executor& executor) {
  if (core.part<AbandonedWrites>().empty()) return kNever;
  const Time now = boot_time();
  std::vector<AbandonedWrites::Write> old = core.part<AbandonedWrites>().take_old(now);
  if (old.empty()) return now + kBetweenFences / 5;
  executor.start([&core, writes = std::move(old)] {
    for (size_t first = 0; first < writes.size(); first += kWindow)
      fence(core, std::span(writes).subspan(first, std::min(kWindow, writes.size() - first)));
  });
  return now + kBetweenFences;
}

}  // namespace leasehold::client
