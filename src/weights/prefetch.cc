#include "weights/prefetch.h"

#include <absl/container/flat_hash_set.h>

#include <map>

#include "base/error.h"
#include "base/host.h"
#include "client/core/helpers.h"
#include "client/mirrors/swarm.h"
#include "client/reads/key_wait.h"
#include "client/reads/lookup.h"
#include "weights/set.h"

namespace leasehold::weights {
namespace {

using namespace client;  // NOLINT(google-build-using-namespace)

constexpr Duration kWatch = 250ms;
constexpr Duration kRetry = 200ms;
constexpr size_t kOvertaken = 32;  // A key is late once the one this far after it has come.
constexpr int kAttempts = 3;
constexpr int kUsualSpares = 2;          // The others are seldom used.
constexpr uint64_t kEnoughForPace = 32;  // Pieces.

// How long a piece may take, judging by the writer's pace and by how long earlier ones took, and
// how many may be on their way.
class Timing {
 public:
  void note_present(uint64_t pieces_so_far) {
    if (pieces_so_far >= kEnoughForPace)
      pace_ = std::min(pace_, (boot_time() - started_) / static_cast<int64_t>(pieces_so_far));
  }
  void note_fetched(Duration taken) {
    if (taken < limit() / 2) window_ = std::min<double>(window_ + 1, kHelpers);
    usual_ += (taken - usual_) / 16;
  }
  // A host whose link is slow must not swamp it, since the writer's puts may need it too.
  void note_failure() { window_ = std::max(window_ * 0.9, 1.0); }
  bool allows(size_t fetching) const { return static_cast<double>(fetching) < window_; }
  Duration limit() const {
    return std::max<Duration>({1s, 2 * static_cast<int>(kHelpers) * pace_, 3 * usual_});
  }

 private:
  Time started_ = boot_time();
  Duration pace_ = 150ms;
  Duration usual_{0};
  double window_ = kHelpers;
};

// Which item to try next: each in order, and again later if it was set aside.
class Agenda {
 public:
  struct Task {
    size_t item = 0;
    uint8_t failures = 0;
    bool late = false;
  };

  explicit Agenda(size_t items) : items_(items) {}

  std::optional<Task> take() {
    const bool fresh = next_ < items_;
    if (!aside_.empty() && (!fresh || aside_.begin()->first <= boot_time())) {
      Task task = aside_.extract(aside_.begin()).mapped();
      task.late = fresh;
      return task;
    }
    return fresh ? std::optional(Task{next_++}) : std::nullopt;
  }
  void set_aside(Task task) { aside_.emplace(boot_time() + kRetry, task); }
  void note_present(size_t item) { furthest_ = std::max(furthest_, item); }
  // Whether a later key has come, or there are few to come.
  bool passed(size_t item) const { return furthest_ > item || item + kOvertaken > items_; }
  // Whether to wait for it would hold up others.
  bool overtaken(size_t item) const { return next_ < items_ && furthest_ >= item + kOvertaken; }

 private:
  const size_t items_;
  size_t next_ = 0;
  size_t furthest_ = 0;
  std::multimap<Time, Task> aside_;
};

class Prefetch {
 public:
  Prefetch(std::span<const PrefetchItem> items, const PrefetchOptions& options)
      : items_(items),
        options_(options),
        until_(boot_time() + options.limit),
        agenda_(items.size()),
        swarm_(!busy(host_name())) {}

  bool step(Call& call) {
    std::optional<Agenda::Task> task = agenda_.take();
    if (!task || given_up_ || boot_time() >= until_) return false;
    const std::shared_ptr<Holding> holding =
        is_coming(call, task->item) ? await(call, *task) : nullptr;
    if (!holding) return true;
    call.progressed(boot_time());
    agenda_.note_present(task->item);
    timing_.note_present(task->item * divide_up(holding->grant.size, wire::kPieceWindow));
    if (!mirror(call, *holding, items_[task->item]).ok()) {
      if (++task->failures < kAttempts) agenda_.set_aside(*task);
    } else if (options_.on_mirrored) {
      options_.on_mirrored(call, task->item, *holding);
    }
    return true;
  }

 private:
  bool is_coming(Call& call, size_t item) const {
    if (!options_.is_coming) return true;
    for (; !call.interrupted(boot_time()); rpc::sleep(10ms)) {
      call.progressed(boot_time());
      if (const std::optional<bool> known = options_.is_coming(item)) return *known;
    }
    return false;
  }

  bool busy(const std::string& host) const {
    return std::ranges::find(options_.busy_hosts, host) != options_.busy_hosts.end();
  }

  bool best_avoided(const Holding& holding) const {
    if (slow_nodes_.contains(&holding.endpoint)) return true;
    const std::shared_ptr<const Routes> routes = holding.core.router.current();
    const size_t i =
        std::ranges::find(routes->endpoints, &holding.endpoint) - routes->endpoints.begin();
    return !holding.segment && i < routes->endpoints.size() && busy(routes->map.members[i].host);
  }

  Found find(Call& call, std::string_view key, Want want, uint8_t turn = 0) const {
    Found found{.turn = turn};
    Call brief = call.briefly(swarm_.silence_timeout());
    look_up(brief, {&key, 1}, {&found, 1}, want);
    return found;
  }

  // `spares` is how many of the key's spares to look under too.
  Found lease(Call& call, const Agenda::Task& task, int spares) const {
    std::vector<std::string> names;
    for (int i = 0; i <= spares; ++i) names.push_back(spare_key(items_[task.item].key, i));
    const std::vector<std::string_view> keys(names.begin(), names.end());
    FoundList all(keys.size());
    for (size_t i = 0; i < all.size(); ++i) all[i] = {.index = i, .turn = task.failures};
    Call brief = call.briefly(swarm_.silence_timeout());
    look_up(brief, keys, all, Want::kNearLease);
    const Found* first = std::ranges::find_if(all, [](const Found& each) { return each.present; });
    if (first == all.end()) return all[0];
    Found found = *first;
    for (int i = 0; i < kAttempts && best_avoided(*found.holding); ++i) {
      Found other = find(call, keys[first->index], Want::kLease, found.next_turn());
      if (other.holding) found = std::move(other);
    }
    return found;
  }

  // Null if the task has been set aside, or given up.
  std::shared_ptr<Holding> await(Call& call, const Agenda::Task& task) {
    const std::string_view key = items_[task.item].key;
    for (bool watched = false; boot_time() < until_ && !call.interrupted(boot_time());
         watched = true) {
      // The brief calls never fetch the map, and would go on asking a node that has gone.
      std::ignore = call.core().router.routes_of_any_cluster(call);
      const bool last_chance = finished_;
      const int usual = agenda_.passed(task.item) ? kUsualSpares : 0;
      const Found found = lease(call, task, task.late || last_chance ? kSpareKeys : usual);
      if (found.holding || last_chance) return found.holding;
      if (task.late || (watched && agenda_.overtaken(task.item))) {
        agenda_.set_aside(task);
        break;
      }
      if (watched && writer_finished(call)) continue;
      Call brief = call.briefly(kWatch + swarm_.silence_timeout());
      KeyWait::Indices due;
      (void)KeyWait(brief, {&key, 1}, std::min(until_, boot_time() + kWatch)).wait({{0}}, due);
    }
    return nullptr;
  }

  bool writer_finished(Call& call) {
    const Found found = find(call, options_.while_key, Want::kPresence);
    if (!found.present && (!found.error || found.error->code != Errc::kUnavailable))
      finished_ = true;
    return finished_;
  }

  // Past three quarters of the node, later mirrors would only evict the earlier.
  Result<> mirror(Call& call, Holding& origin, const PrefetchItem& item) {
    const std::optional<Home> home = Home::of(*call.core().router.current(), origin, kNever);
    if (!home) return {};
    std::vector<Slice> slices;
    for (const Runs& runs : item.runs) slices.push_back({runs});
    std::vector<Piece> pieces;
    Piece::cut(origin, slices, pieces);
    const Pin pin(origin);
    for (Piece& piece : pieces) {
      if ((bytes_ += piece.size()) > home->memory() / 4 * 3) given_up_ = true;
      if (given_up_ || boot_time() >= until_) break;
      while (!timing_.allows(fetching_) && !call.interrupted(boot_time())) rpc::sleep(10ms);
      call.progressed(boot_time());
      const Time begun = boot_time();
      ++fetching_;
      const Result<> mirrored = mirror(call, *home, piece);
      --fetching_;
      mirrored.ok() ? timing_.note_fetched(boot_time() - begun) : timing_.note_failure();
      LH_TRY(mirrored);
    }
    return {};
  }

  Result<> mirror(Call& call, const Home& home, Piece& piece) {
    Call brief = call.briefly(timing_.limit());
    wire::Status status = home.find_or_claim(call, piece).status;
    for (; status == wire::Status::kBusy; status = home.find_or_claim(call, piece).status) {
      home.await(call, piece);
      if (brief.remaining() <= 0s) return Error{Errc::kUnavailable, "its fetch is slow"};
    }
    if (status == wire::Status::kInvalid) given_up_ = true;
    if (status != wire::Status::kAbsent) return {};
    const auto memory = std::make_unique_for_overwrite<std::byte[]>(piece.size());
    const Result<bool> stored = swarm_.fetch(brief, home, piece, {memory.get(), piece.size()});
    if (!stored.ok()) slow_nodes_.insert(&piece.origin().endpoint);
    LH_TRY(stored);
    if (!*stored) given_up_ = true;
    return {};
  }

  std::span<const PrefetchItem> items_;
  const PrefetchOptions& options_;
  Time until_;
  Agenda agenda_;
  Swarm swarm_;
  bool finished_ = false;
  bool given_up_ = false;
  size_t fetching_ = 0;
  absl::flat_hash_set<const Endpoint*> slow_nodes_;
  Timing timing_;
  uint64_t bytes_ = 0;
};

// This host's node, if there is also one elsewhere to mirror from.
Endpoint* home_node(const Routes& routes) {
  const auto here = std::ranges::find(routes.on_this_host, true);
  if (here == routes.on_this_host.end() || std::ranges::count(routes.on_this_host, false) == 0)
    return nullptr;
  return routes.endpoints[here - routes.on_this_host.begin()];
}

// Stands for the whole list, so that a claim on it elects one of the readers that want it.
wire::PieceId id_of(std::span<const PrefetchItem> items) {
  std::string all;
  for (const PrefetchItem& item : items) wire::Encoder{all}(item.key, item.runs);
  return {.runs_hash = hash_bytes(all)};
}

}  // namespace

Result<> prefetch(Core& core, std::span<const PrefetchItem> items, const PrefetchOptions& options) {
  Call call(core);
  const Result<std::shared_ptr<const Routes>> routes = core.router.routes(call);
  LH_TRY(routes);
  Endpoint* home = home_node(**routes);
  if (home == nullptr || core.options.transport != Transport::kAuto) return {};
  const auto run = [&] {
    Prefetch prefetch(items, options);
    return run_helpers(call, std::min(items.size(), kHelpers),
                       [&](Call& own) { return prefetch.step(own); });
  };
  if (options.on_mirrored) return run();
  const wire::PieceId id = id_of(items);
  if (consult(call, *home, wire::FindMirror{id, true}, 1s).status != wire::Status::kAbsent)
    return {};
  Result<> ran = run();
  consult(call, *home, wire::FillMirror{.piece = id}, 1s);
  return ran;
}

}  // namespace leasehold::weights
