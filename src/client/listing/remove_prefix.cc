// Each pass removes all that it can see before it waits for anything: for a partition that does not
// answer, or for the marks that stand in for holders outside the chains.
#include "client/listing/remove_prefix.h"

#include <deque>
#include <map>

#include "base/error.h"
#include "client/listing/prefix_walk.h"
#include "client/listing/survey.h"
#include "client/listing/vacancy.h"
#include "client/process.h"
#include "client/reads/lookup.h"
#include "client/writes/abandoned_writes.h"
#include "client/writes/task_writes.h"
#include "client/writes/write.h"
#include "wire/item_key.h"
#include "wire/prefix_mark.h"

namespace leasehold {
namespace {

using client::PrefixWalk;
using Step = PrefixWalk::Step;

class Removal {
 public:
  Removal(client::Core& core, std::string_view prefix, client::PrefixLock& lock,
          client::Markers& markers, std::string_view spared = {})
      : prefix_(prefix),
        spared_(spared),
        lock_(lock),
        markers_(markers),
        call_(core),
        surveyor_(call_, prefix, client::Surveyor::Aim::kRemove) {}

  Result<uint64_t> run() {
    // An interrupted put of this client's may still be on its way, where no survey sees it.
    call_.core().part<client::TaskWrites>().await_interrupted(prefix_);
    const std::vector<std::string> abandoned =
        call_.core().part<client::AbandonedWrites>().keys_with(prefix_);
    LH_TRY(walk_all());
    std::vector<std::string_view> keys(abandoned.begin(), abandoned.end());
    std::erase(keys, spared_);
    if (!keys.empty()) LH_TRY(lock_and_mark());
    if (!is_for_a_load()) LH_TRY(markers_.find(call_));
    if (takes_a_lock() && (markers_.is_put() || markers_.has_found_work())) LH_TRY(end_any_load());
    for (const Result<bool>& existed : remove(keys)) {
      LH_TRY(existed);
      removed_ += *existed ? 1 : 0;
    }
    if (is_for_a_load()) return removed_;
    LH_TRY(markers_.settle(call_));
    lock_.note_whole();
    return removed_;
  }

  Result<> end_absent_keys() {
    only_marks_ = true;
    return walk_all();
  }

  bool partial() const { return partial_; }

 private:
  bool is_for_a_load() const { return lock_.use() == client::PrefixLock::Use::kLoad; }
  // No save is made of a job that is closing, and another node finishes its removal.
  bool takes_a_lock() const { return !is_for_a_load() && call_.core().closing_job == 0; }

  Result<> renew_lock() {
    if (lock_.renew()) return {};
    return Error{Errc::kLeaseInvalid, wire::kLoadOvertaken};
  }

  // Call before each change.
  Result<> lock_and_mark() {
    if (!takes_a_lock()) return {};
    LH_TRY(renew_lock());
    // A load that has come since the marker was stored may have taken it for a dead removal's.
    if (const uint32_t met = lock_.loads_met(); std::exchange(loads_met_, met) != met)
      markers_.distrust_own();
    return markers_.put(call_);
  }

  // Gives those partitions that have a copy which may not know of the lock, even now.
  Result<client::Partitions> unlocked_among(client::Partitions partitions) {
    const std::shared_ptr<const client::Routes> routes = call_.core().router.current();
    std::map<client::Endpoint*, client::Partitions> by_node;
    for (PartitionId id = 0; id < routes->partition_count(); ++id) {
      if (!partitions[id]) continue;
      for (const Copy& copy : routes->partition(id).chain)
        by_node[routes->endpoints[copy.member]].set(id);
    }
    std::vector<client::Endpoint*> nodes;
    for (client::Endpoint* node : routes->endpoints) {
      if (by_node.contains(node)) nodes.push_back(node);
    }
    lock_.make_known_to(call_, std::move(nodes), patience_);
    LH_TRY(renew_lock());
    partitions.reset();
    for (const auto& [node, own] : by_node) {
      if (!lock_.is_known_to(*node)) partitions |= own;
    }
    if (partitions.any()) patience_ = std::min(2 * patience_, call_.core().options.timeout);
    return partitions;
  }

  // A node that did not know of the lock would let a late remove take a later load's key.
  Result<> fail_unlocked(std::vector<client::Page>& pages) {
    client::Partitions surveyed;
    for (const client::Page& page : pages) surveyed[page.partition] = !page.error;
    const Result<client::Partitions> unlocked = unlocked_among(surveyed);
    LH_TRY(unlocked);
    for (client::Page& page : pages) {
      if ((*unlocked)[page.partition])
        page.error = {Errc::kUnavailable, "a node has not taken the prefix's lock"};
    }
    return {};
  }

  // A load goes on storing at a node until that knows of the lock, also where no survey saw a key.
  // Nodes that have lost the lock meanwhile may let in another.
  Result<> end_any_load() {
    for (uint32_t loads_walked = 0;;) {
      const Result<client::Partitions> unlocked = unlocked_among(~client::Partitions());
      LH_TRY(unlocked);
      const uint32_t met = lock_.loads_met();
      if (unlocked->any()) {
        LH_TRY(call_.pause());
      } else if (std::exchange(loads_walked, met) != met) {
        LH_TRY(walk_all());
      } else {
        return {};
      }
    }
  }

  Result<> walk_all() {
    return client::survey_occupied(call_, prefix_, std::bind_front(&Removal::walk, this));
  }

  Result<> walk(std::span<const PartitionId> partitions) {
    for (const PartitionId id : partitions) {
      if (!only_marks_ || is_single(id)) due_.push_back({id});
    }
    while (!due_.empty()) {
      while (!due_.empty()) LH_TRY(take_pages());
      if (!to_mark_.empty()) LH_TRY(write_marks());
      if (due_.empty() && !stuck_.empty()) {
        if (failure_) return *failure_;
        LH_TRY(pause());
        due_.swap(stuck_);
      }
    }
    return {};
  }

  // Each partition that a merge gives back is progress, but the call must not wait for them all.
  Result<> pause() {
    const std::shared_ptr<const client::Routes> routes = call_.core().router.current();
    const bool awaits_merge = std::ranges::any_of(stuck_, [&](const PrefixWalk& walk) {
      return !routes->partition(walk.partition).dormant.empty();
    });
    const Duration timeout = call_.core().options.timeout;
    if (awaits_merge) merge_ends_by_ = std::min(merge_ends_by_, boot_time() + timeout);
    if (!awaits_merge || boot_time() < merge_ends_by_) return surveyor_.pause();
    return fail(Errc::kUnavailable, "gave up after {}: {}", format_duration(timeout), call_.why());
  }

  Result<> take_pages() {
    std::vector<client::Page> pages;
    for (size_t i = 0; i < std::min(due_.size(), client::kMaxPagesAtOnce); ++i)
      pages.push_back({due_[i].partition, due_[i].from});
    LH_TRY(surveyor_.fetch(pages));
    if (is_for_a_load()) LH_TRY(lock_.check());
    if (!only_marks_) LH_TRY(remove_keys_of(pages));
    for (const client::Page& page : pages) {
      PrefixWalk walk = due_.front();
      due_.pop_front();
      if (page.error) {
        if (page.error->code != Errc::kUnavailable) return *page.error;
        call_.note(*page.error);
        stuck_.push_back(walk);
        continue;
      }
      partial_ |= page.survey.partial;
      // A mark would also cover the keys that are here.
      if (only_marks_ && !page.survey.listing.objects.empty()) continue;
      walk.advance(page.survey);
      if (walk.step != Step::kMark) call_.progressed(boot_time());
      if (walk.step != Step::kDone) (walk.step == Step::kMark ? to_mark_ : due_).push_back(walk);
    }
    return {};
  }

  struct Target {
    client::Page* page = nullptr;
    bool counts = true;      // No listing shows a receipt.
    bool was_found = false;  // In a merge.
  };

  std::map<std::string_view, Target> targets_in(std::vector<client::Page>& pages) const {
    std::map<std::string_view, Target> targets;
    for (client::Page& page : pages) {
      if (failure_ && silent_.contains(chain_of(page))) page.error = failure_;
      if (page.error) continue;
      for (const wire::Listed& object : page.survey.listing.objects) targets[object.key] = {&page};
      for (const std::string& key : page.survey.unsettled)
        targets.try_emplace(key, Target{&page, !wire::is_seal(key)});
    }
    targets.erase(spared_);
    return targets;
  }

  // A merge's head may not know whether a key was there, so that is looked up first. A lookup waits
  // only for a value that has no room.
  void look_up_merging(std::map<std::string_view, Target>& targets) {
    std::vector<std::string_view> keys;
    for (const auto& [key, target] : targets) {
      if (target.page->merging) keys.push_back(key);
    }
    if (keys.empty()) return;
    std::vector<client::Found> found(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) found[i].index = i;
    client::Core& core = call_.core();
    client::Call brief = client::Call::following_the_map(core, core.options.timeout / 4);
    client::look_up(brief, keys, found, client::Want::kPresence);
    for (size_t i = 0; i < keys.size(); ++i)
      targets[keys[i]].was_found = found[i].present || found[i].error;
  }

  // The remove of such a key takes effect and fails. A second finds the tombstone.
  void repeat_blind(const std::map<std::string_view, Target>& targets,
                    std::vector<Result<bool>>& results) {
    std::vector<std::string_view> keys;
    std::vector<Result<bool>*> failed;
    auto result = results.begin();
    for (const auto& [key, target] : targets) {
      Result<bool>& existed = *result++;
      if (!target.page->merging || existed.ok() || existed.error().code != Errc::kUnavailable)
        continue;
      keys.push_back(key);
      failed.push_back(&existed);
    }
    if (keys.empty()) return;
    const std::vector<Result<bool>> again = remove(keys);
    for (size_t i = 0; i < keys.size(); ++i)
      *failed[i] = again[i].ok() ? Result<bool>(targets.at(keys[i]).was_found) : again[i];
  }

  // A remove that gets no answer fails only its own page.
  Result<> remove_keys_of(std::vector<client::Page>& pages) {
    std::map<std::string_view, Target> targets = targets_in(pages);
    if (!targets.empty() && takes_a_lock()) {
      LH_TRY(fail_unlocked(pages));
      std::erase_if(targets, [](const auto& each) { return each.second.page->error.has_value(); });
    }
    if (targets.empty()) return {};
    LH_TRY(lock_and_mark());
    look_up_merging(targets);
    std::vector<std::string_view> keys;
    keys.reserve(targets.size());
    for (const auto& [key, target] : targets) keys.push_back(key);
    const Time began = boot_time();
    std::vector<Result<bool>> results = remove(keys);
    const bool is_late = boot_time() - began >= call_.core().options.timeout;
    if (!is_late) repeat_blind(targets, results);
    auto result = results.begin();
    for (const auto& [key, target] : targets) {
      const Result<bool>& existed = *result++;
      if (existed.ok()) {
        // The keys of an item of parts all go with the first.
        if (target.counts && (*existed || wire::is_seal(key) || wire::PartKey::parse(key)))
          ++removed_;
        continue;
      }
      if (existed.error().code != Errc::kUnavailable) return existed.error();
      target.page->error = existed.error();
      // The next survey of a single partition finds its stand-in, and a mark covers the key.
      if (is_single(target.page->partition) && !is_late) {
        partial_ = true;
        continue;
      }
      failure_ = existed.error();
      if (is_late) silent_.insert(chain_of(*target.page));
    }
    return {};
  }

  client::Path chain_of(const client::Page& page) const {
    const std::shared_ptr<const client::Routes> routes = call_.core().router.current();
    client::Path chain;
    for (const Copy& copy : routes->partition(page.partition).chain)
      chain.push_back(routes->endpoints[copy.member]);
    std::ranges::sort(chain);
    return chain;
  }

  std::vector<Result<bool>> remove(Keys keys) {
    if (is_for_a_load()) return lock_.remove(keys);
    return client::remove_keys(call_.core(), keys,
                               takes_a_lock() ? lock_.writer() : client::Writer());
  }

  // A merge may take what the marks cover: the key that was spared, or the work's own marker.
  Result<> outlast_marks() {
    const PartitionId spared = call_.core().router.current()->map.partition_of(hash_key(spared_));
    const bool needs_a_marker =
        markers_.is_put() ||
        (!spared_.empty() && std::ranges::count(to_mark_, spared, &PrefixWalk::partition) > 0);
    for (const PrefixWalk& walk : to_mark_)
      markers_.expect_tombstone(walk.partition, walk.mark_term);
    return is_for_a_load() && needs_a_marker ? markers_.put(call_) : lock_and_mark();
  }

  Result<> write_marks() {
    std::map<Term, std::set<PartitionId>> by_term;
    for (const PrefixWalk& walk : to_mark_) by_term[walk.mark_term].insert(walk.partition);
    if (!only_marks_) LH_TRY(outlast_marks());
    std::map<PartitionId, std::string> marks;
    for (auto& [term, partitions] : by_term)
      marks.merge(wire::PrefixMark::of(prefix_, term).keys_in(std::move(partitions)));
    std::vector<client::RemoveItem> items;
    for (const PrefixWalk& walk : to_mark_)
      items.push_back({.key = marks[walk.partition], .marked_prefix = prefix_});
    for (const auto& written : try_to_write(items)) {
      if (!written.ok()) LH_TRY(note_unmarked(written.error()));
      to_mark_.front().tried_mark(written.ok());
      (written.ok() ? due_ : stuck_).push_back(to_mark_.front());
      to_mark_.pop_front();
    }
    return {};
  }

  // A merge may hold a mark up for as long as it lasts. It then waits with the other stuck walks.
  std::vector<Result<bool>> try_to_write(std::span<const client::RemoveItem> marks) const {
    constexpr int kAttempts = 4;
    client::Core& core = call_.core();
    std::vector<Result<bool>> results;
    while (results.size() < marks.size()) {
      const auto left = marks.subspan(results.size());
      int attempts = 0;
      const auto may_send = [&]() -> Result<> {
        if (++attempts <= kAttempts) return {};
        return Error{Errc::kUnavailable, "a repair cannot record the prefix's removal yet"};
      };
      std::ranges::move(write_removes(core, left.first(std::min(left.size(), client::kWindow)),
                                      {.may_send = may_send}),
                        std::back_inserter(results));
      // Or each window would wait for the same silent node.
      const auto failed =
          std::ranges::find_if(results, [](const auto& each) { return !each.ok(); });
      if (failed != results.end() &&
          (call_.remaining() <= 0s || failed->error().code == Errc::kInterrupted))
        results.resize(marks.size(), Error(failed->error()));
    }
    return results;
  }

  // Fails unless the mark is to be tried again. One that is in doubt does no harm if it is
  // repeated.
  Result<> note_unmarked(const Error& why) {
    if (why.code == Errc::kFull) {
      call_.note({Errc::kUnavailable, "a repair has no room to record a prefix"});
      return {};
    }
    if (why.code != Errc::kUnavailable || call_.remaining() <= 0s) return why;
    call_.note(why);
    return {};
  }

  std::string_view prefix_;
  std::string_view spared_;
  client::PrefixLock& lock_;  // Its own, or a load's.
  client::Markers& markers_;
  client::Call call_;
  Duration patience_ = client::first_silence_timeout(call_);  // With a head that lacks the lock.
  client::Surveyor surveyor_;
  std::deque<PrefixWalk> due_;
  std::deque<PrefixWalk> to_mark_;
  std::deque<PrefixWalk> stuck_;
  std::set<client::Path> silent_;  // Removes have waited a whole timeout for each of these chains.
  std::optional<Error> failure_;   // Of a remove. It ends the call once all else is done.
  Time merge_ends_by_ = kNever;
  uint32_t loads_met_ = 0;
  uint64_t removed_ = 0;
  bool only_marks_ = false;
  bool partial_ = false;
};

// Where failed removals inside the prefix have left no room for a marker, it finishes one first.
Result<uint64_t> run_to_end(client::Core& core, std::string_view prefix, bool* partial) {
  uint64_t total = 0;
  for (std::vector<std::string> left{std::string(prefix)}; !left.empty();) {
    const std::string next = left.back();
    client::PrefixLock lock(core, next, client::PrefixLock::Use::kRemove);
    client::Markers markers(next, lock);
    Removal removal(core, next, lock, markers);
    const Result<uint64_t> removed = removal.run();
    if (partial != nullptr) *partial = removal.partial();
    if (removed.ok()) {
      total += *removed;
      left.pop_back();
    } else if (removed.error().code == Errc::kFull && markers.in_the_way()) {
      left.push_back(*markers.in_the_way());
    } else if (removed.error().code == Errc::kLeaseInvalid) {
      return Error{Errc::kUnavailable, "a load has begun since the removal did, and has ended it"};
    } else {
      return removed.error();
    }
  }
  return total;
}

}  // namespace

Result<uint64_t> client::remove_prefix_but(Core& core, std::string_view prefix,
                                           std::string_view spared, PrefixLock& lock,
                                           Markers& markers) {
  return Removal(core, prefix, lock, markers, spared).run();
}

Result<> client::end_absent_keys(Core& core, std::string_view prefix, PrefixLock& lock) {
  Markers markers(prefix, lock);
  return Removal(core, prefix, lock, markers).end_absent_keys();
}

Result<uint64_t> Client::remove_prefix(std::string_view prefix, bool* partial) const {
  if (prefix.empty())
    return Error{Errc::kInvalidArgument, "the prefix is empty; remove_all() removes every key"};
  if (prefix.size() > kMaxKeySize)
    return Error{Errc::kInvalidArgument, "a prefix is at most 1024 bytes"};
  return run_to_end(*cores_->core(), prefix, partial);
}

Result<uint64_t> Client::remove_all(bool* partial) const {
  return run_to_end(*cores_->core(), "", partial);
}

}  // namespace leasehold
