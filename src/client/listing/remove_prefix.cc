// Each pass removes all that it can see before it waits for anything: for a partition that does not
// answer, or for the marks that stand in for holders outside the chains.
#include "client/listing/remove_prefix.h"

#include <deque>
#include <map>

#include "base/error.h"
#include "client/listing/prefix_lock.h"
#include "client/listing/prefix_walk.h"
#include "client/listing/survey.h"
#include "client/listing/vacancy.h"
#include "client/writes/write.h"
#include "wire/item_key.h"
#include "wire/prefix_mark.h"

namespace leasehold {
namespace {

using client::PrefixWalk;
using Step = PrefixWalk::Step;

void make_unique(std::vector<std::string_view>& keys) {
  std::sort(keys.begin(), keys.end());
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
}

class Removal {
 public:
  Removal(const Client& client, client::Core& core, std::string_view prefix,
          std::string_view spared = {}, client::PrefixLock* load = nullptr)
      : client_(client),
        prefix_(prefix),
        spared_(spared),
        load_(load),
        call_(core),
        surveyor_(call_, prefix) {}

  Result<uint64_t> run() {
    // An interrupted put of this client's may still be on its way, where no survey sees it.
    call_.core().task_writes.await_interrupted(prefix_);
    const std::vector<std::string> abandoned = call_.core().abandoned_writes.keys_with(prefix_);
    const Result<client::Partitions> vacant = client::vacant_partitions(call_, prefix_);
    LH_TRY(vacant);
    for (PartitionId id = 0; id < kPartitions; ++id) {
      if (!(*vacant)[id]) due_.push_back({id});
    }
    while (!due_.empty()) {
      while (!due_.empty()) LH_TRY(take_pages());
      if (!to_mark_.empty()) LH_TRY(write_marks());
      if (due_.empty() && !stuck_.empty()) {
        LH_TRY(surveyor_.pause());
        due_.swap(stuck_);
      }
    }
    LH_TRY(remove({abandoned.begin(), abandoned.end()}));
    return removed_;
  }

  bool partial() const { return partial_; }

 private:
  Result<> take_pages() {
    std::vector<client::Page> pages;
    for (size_t i = 0; i < std::min(due_.size(), client::kMaxPagesAtOnce); ++i)
      pages.push_back({due_[i].partition, due_[i].from});
    LH_TRY(surveyor_.fetch(pages));
    if (load_ != nullptr) LH_TRY(remove_as_surveyed(pages));
    lock_.renew();
    LH_TRY(remove_keys_of(pages));
    for (const client::Page& page : pages) {
      PrefixWalk walk = due_.front();
      due_.pop_front();
      if (page.error) {
        if (page.error->code != Errc::kUnavailable) return *page.error;
        call_.note(*page.error);
        stuck_.push_back(walk);
        continue;
      }
      walk.advance(page.survey);
      if (walk.step != Step::kMark) call_.progressed(boot_time());
      if (walk.step != Step::kDone) (walk.step == Step::kMark ? to_mark_ : due_).push_back(walk);
    }
    return {};
  }

  // A load that is held up here may wake after another has ended.
  Result<> remove_as_surveyed(std::vector<client::Page>& pages) {
    LH_TRY(load_->check());
    std::vector<PutItem> items;
    for (const client::Page& page : pages) {
      for (const wire::Listed& object : page.survey.listing.objects) {
        if (!page.error && object.key != spared_)
          items.push_back(
              {.key = object.key, .header = std::as_bytes(std::span(&object.version, 1))});
      }
    }
    for (const auto& removed : write_all(call_.core(), client::WriteKind::kRemove, items))
      LH_TRY(removed);
    for (client::Page& page : pages) page.survey.listing.objects.clear();
    return load_->check();
  }

  Result<> remove_keys_of(const std::vector<client::Page>& pages) {
    std::vector<std::string_view> keys;
    std::vector<std::string_view> receipts;  // No listing has shown them, so they do not count.
    for (const client::Page& page : pages) {
      if (page.error) continue;
      partial_ |= page.survey.partial;
      for (const wire::Listed& object : page.survey.listing.objects) keys.emplace_back(object.key);
      for (const std::string_view key : page.survey.unsettled)
        (wire::is_seal(key) ? receipts : keys).push_back(key);
    }
    LH_TRY(remove(std::move(keys)));
    make_unique(receipts);
    for (const Result<bool>& existed : client_.remove_many(receipts)) LH_TRY(existed);
    return {};
  }

  Result<> remove(std::vector<std::string_view> keys) {
    std::erase(keys, spared_);
    make_unique(keys);
    const std::vector<Result<bool>> existed = client_.remove_many(keys);
    for (size_t i = 0; i < keys.size(); ++i) {
      LH_TRY(existed[i]);
      // The keys of an item of parts all go with the first.
      removed_ += *existed[i] || wire::is_seal(keys[i]) || wire::PartKey::parse(keys[i]) ? 1 : 0;
    }
    return {};
  }

  Result<> write_marks() {
    std::map<Term, std::set<PartitionId>> by_term;
    for (const PrefixWalk& walk : to_mark_) by_term[walk.mark_term].insert(walk.partition);
    std::map<PartitionId, std::string> marks;
    for (auto& [term, partitions] : by_term)
      marks.merge(wire::PrefixMark::of(prefix_, term).keys_in(std::move(partitions)));
    std::vector<PutItem> items;
    for (const PrefixWalk& walk : to_mark_)
      items.push_back({marks[walk.partition], as_bytes(prefix_)});
    for (const auto& written : write_all(call_.core(), client::WriteKind::kRemove, items)) {
      if (!written.ok()) LH_TRY(note_unmarked(written.error()));
      to_mark_.front().tried_mark(written.ok());
      (written.ok() ? due_ : stuck_).push_back(to_mark_.front());
      to_mark_.pop_front();
    }
    return {};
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

  const Client& client_;
  std::string_view prefix_;
  std::string_view spared_;
  client::PrefixLock* load_;
  client::Call call_;
  client::PrefixLock lock_{call_.core(), prefix_, client::PrefixLock::Use::kRemove};
  client::Surveyor surveyor_;
  std::deque<PrefixWalk> due_;
  std::deque<PrefixWalk> to_mark_;
  std::deque<PrefixWalk> stuck_;
  uint64_t removed_ = 0;
  bool partial_ = false;
};

Result<uint64_t> run_to_end(Removal removal, bool* partial) {
  Result<uint64_t> removed = removal.run();
  if (partial != nullptr) *partial = removal.partial();
  return removed;
}

}  // namespace

Result<uint64_t> client::remove_prefix_but(const Client& client, Core& core,
                                           std::string_view prefix, std::string_view spared,
                                           PrefixLock& lock) {
  return run_to_end({client, core, prefix, spared, &lock}, nullptr);
}

Result<uint64_t> Client::remove_prefix(std::string_view prefix, bool* partial) const {
  if (prefix.empty())
    return Error{Errc::kInvalidArgument, "the prefix is empty; remove_all() removes every key"};
  if (prefix.size() > kMaxKeySize)
    return Error{Errc::kInvalidArgument, "a prefix is at most 1024 bytes"};
  return run_to_end({*this, *cores_->core(), prefix}, partial);
}

Result<uint64_t> Client::remove_all(bool* partial) const {
  return run_to_end({*this, *cores_->core(), ""}, partial);
}

}  // namespace leasehold
