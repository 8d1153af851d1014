#include "queue/directory.h"

namespace leasehold::queue {
namespace {

constexpr size_t kMostQueues = 4096;  // Of one job, with no items. Those with items have no bound.
constexpr Duration kForgetAfter = 10min;
constexpr Duration kReviewEvery = 1s;
constexpr uint8_t kReviewsAwake = 4;

}  // namespace

Directory::One::One(Directory& all, std::string_view name, Add add) ABSL_NO_THREAD_SAFETY_ANALYSIS
    : mutex_(all.stripe_of(name).mutex) {
  mutex_.lock();
  queue_ = all.find(name);
  if (queue_ != nullptr || add == Add::kNever) return;
  mutex_.unlock();
  all.lock();
  queue_ = all.open(name, add == Add::kAlways);
  all.unlock_all_but(&mutex_);
}

Directory::One::~One() ABSL_NO_THREAD_SAFETY_ANALYSIS { mutex_.unlock(); }

auto Directory::stripe_of(std::string_view name) -> Stripe& {
  return stripes_[hash_bytes(wire::root_of(name)) % stripes_.size()];
}

QueueState& Directory::wake(QueueState& queue) {
  if (std::exchange(queue.awake_for, kReviewsAwake) > 0) return queue;
  std::vector<QueueState*>& others = stripe_of(queue.name).awake;
  others.insert(std::ranges::lower_bound(others, queue.name, {}, &QueueState::name), &queue);
  return queue;
}

void Directory::lock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  for (Stripe& stripe : stripes_) stripe.mutex.lock();
}

void Directory::unlock_all_but(const Mutex* kept) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  for (Stripe& stripe : stripes_) {
    if (&stripe.mutex != kept) stripe.mutex.unlock();
  }
}

// Forgets the idle queues that were used longest ago, many at once so that the search is rare.
bool Directory::make_room(uint64_t job) {
  std::vector<std::pair<Time, std::string_view>> idle;
  size_t empty = 0;
  size_t empty_of_job = 0;
  for (const auto& [name, queue] : queues_) {
    empty += queue.empty() ? 1 : 0;
    empty_of_job += queue.empty() && queue.job == job ? 1 : 0;
    if (queue.idle()) idle.emplace_back(queue.used_at, name);
  }
  if (empty < kMostQueues) return true;
  std::ranges::sort(idle);
  idle.resize(std::min(idle.size(), kMostQueues / 4));
  for (const auto& [used_at, name] : idle) forget(queues_.find(name));
  return !idle.empty() || empty_of_job < kMostQueues;
}

QueueState* Directory::find(std::string_view name) {
  const auto known = queues_.find(name);
  return known == queues_.end() ? nullptr : &wake(known->second);
}

QueueState* Directory::open(std::string_view name, bool always) {
  if (QueueState* known = find(name)) return known;
  const uint64_t job = job_of_ ? job_of_(name) : 0;
  if (!always && queues_.size() >= kMostQueues && !make_room(job)) return nullptr;
  auto& [its_name, queue] = *queues_.try_emplace(std::string(name)).first;
  queue.name = its_name;
  queue.job = job;
  queue.matcher.set_peers(peers_);
  if (const std::optional<wire::ReaderName> reader = wire::ReaderName::parse(its_name)) {
    open(reader->is_lane() ? reader->queue : wire::lane_name(reader->queue, reader->reader), true)
        ->adopt(queue, *reader);
  }
  return &wake(queue);
}

auto Directory::forget(Queues::iterator entry) -> Queues::iterator {
  if (QueueState* parent = entry->second.parent) parent->disown(entry->second);
  if (entry->second.awake_for > 0) std::erase(stripe_of(entry->first).awake, &entry->second);
  return queues_.erase(entry);
}

void Directory::each_under(std::string_view prefix,
                           absl::FunctionRef<void(std::string_view, QueueState&)> visit) {
  for (auto entry = queues_.lower_bound(prefix);
       entry != queues_.end() && entry->first.starts_with(prefix); ++entry)
    visit(entry->first, entry->second);
  for (size_t size = 1; size <= kItemInfix.size(); ++size) {
    if (!prefix.ends_with(kItemInfix.substr(0, size))) continue;
    const std::string_view name = prefix.substr(0, prefix.size() - size);
    if (QueueState* queue = find(name)) visit(name, *queue);
  }
}

void Directory::keep_limits_in(segment::Memory& memory) {
  saved_limits_.emplace(memory);
  for (auto& [name, queue] : queues_) queue.limit = saved_limits_->of(name);
}

void Directory::note_limit(std::string_view name, uint64_t limit) {
  QueueState* const known = find(name);
  if (known == nullptr || std::exchange(known->limit, limit) == limit || !saved_limits_) return;
  std::vector<std::pair<std::string_view, uint64_t>> limits;
  for (const auto& [each, queue] : queues_) {
    if (queue.limit != 0) limits.emplace_back(each, queue.limit);
  }
  saved_limits_->replace(limits);
}

void Directory::set_peers(std::vector<Member> peers) {
  const bool are_same = std::ranges::equal(peers, peers_, [](const Member& a, const Member& b) {
    return a.id == b.id && a.incarnation == b.incarnation;
  });
  peers_ = std::move(peers);
  if (are_same) return;
  for (auto& [name, queue] : queues_) queue.matcher.set_peers(peers_);
}

std::vector<QueueState*> Directory::awake() {
  std::vector<QueueState*> queues;
  for (const Stripe& stripe : stripes_)
    queues.insert(queues.end(), stripe.awake.begin(), stripe.awake.end());
  return queues;
}

std::vector<QueueState*> Directory::to_tend(Time now) {
  if (std::chrono::abs(now - reviewed_at_) >= kReviewEvery) return review(now);
  std::vector<QueueState*> queues = awake();
  for (QueueState* queue : queues) {
    if (!queue->idle()) queue->used_at = now;
  }
  return queues;
}

// A reader's queue never sleeps, since its parent fills it without looking it up.
std::vector<QueueState*> Directory::review(Time now) {
  reviewed_at_ = now;
  std::vector<QueueState*> all;
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    QueueState& queue = entry->second;
    if (!queue.idle()) queue.used_at = now;
    if (now - queue.used_at > kForgetAfter) {
      entry = forget(entry);
      continue;
    }
    if (!queue.idle() || queue.parent != nullptr) {
      wake(queue);
    } else if (queue.awake_for > 0 && --queue.awake_for == 0) {
      std::erase(stripe_of(queue.name).awake, &queue);
    }
    all.push_back(&queue);
    ++entry;
  }
  return all;
}

}  // namespace leasehold::queue
