#include "client/queue/queue_parts.h"

#include <absl/container/flat_hash_set.h>

#include <set>

#include "base/error.h"
#include "base/probe.h"
#include "client/core/questions.h"
#include "client/core/stopwatch.h"
#include "client/placement/placement.h"
#include "client/queue/queue_census.h"
#include "client/queue/queue_limit.h"
#include "client/queue/queue_readers.h"
#include "client/queue/queue_reserve.h"
#include "client/queue/queue_reserver.h"
#include "client/queue/queue_writes.h"
#include "client/reads/lookup.h"
#include "client/writes/copies.h"
#include "client/writes/write.h"

namespace leasehold::client {
namespace {

constexpr Duration kFirstWaitForAShare = 500ms;
constexpr Duration kLongestWaitForAShare = 2s;  // Before other nodes are asked for theirs again.

struct PartsTask {
  Call& call;
  std::string_view queue;
  uint64_t limit;
  const QueuePutOptions& options;
  std::string_view readers;
  bool single;
  bool may_rename;  // See Names.
};

Error item_given_twice() { return {Errc::kInvalidArgument, "an item's name was given twice"}; }

// A reader's end mark has a longer key, and that must fit too.
Result<> check_keys(const QueueParts& parts, std::string_view queue, std::string_view readers) {
  wire::PartKey key{.queue = queue,
                    .item = parts.item,
                    .readers = readers,
                    .addition = {wire::Addition::Kind::kDone}};
  for (const std::string_view name : parts.names)
    key.name = name.size() > key.name.size() ? name : key.name;
  return check_key_of_part(key.text());
}

Result<> check_parts(const QueueParts& parts, bool has_readers) {
  if ((parts.parts == 0 && !has_readers) || parts.parts > wire::kMaxParts)
    return fail(Errc::kInvalidArgument, "parts is from 1 to {}", wire::kMaxParts);
  if (parts.names.size() > wire::kMaxParts)
    return fail(Errc::kInvalidArgument, "an item has up to {} parts", wire::kMaxParts);
  if (std::ranges::count(parts.names, kOnlyPart) > 1) return item_given_twice();
  if (parts.names.size() != parts.values.size() ||
      (parts.parts > 0 && parts.names.size() > parts.parts)) {
    return fail(Errc::kInvalidArgument,
                "{} names were given for {} values, of an item with {} parts", parts.names.size(),
                parts.values.size(), parts.parts);
  }
  LH_TRY(check_part_name(parts.item));
  for (const std::string_view name : parts.names) LH_TRY(check_part_name(name));
  if (parts.names.size() > 1 &&
      std::set(parts.names.begin(), parts.names.end()).size() < parts.names.size())
    return Error{Errc::kInvalidArgument, "a part's name was given twice"};
  for (const QueueItem& value : parts.values) LH_TRY(check_item(value, 0));
  return {};
}

// Up to a window of parts, from the first attempt until each has its result. Under a limit they are
// of one item, since each asks its own head for room.
class PartsPut {
 public:
  PartsPut(const PartsTask& task, std::span<const QueueParts> items)
      : task_(task),
        call_(task.call),
        parts_(items[0]),
        id_(wire::AssemblyId::of(task.queue, parts_.item, task.single)) {
    for (const QueueParts& parts : items) {
      const auto own = call_.core().part<Reserver>().find(task.queue, parts.item);
      for (size_t i = 0; i < parts.values.size(); ++i) {
        const QueueItem& value = parts.values[i];
        const uint64_t step = value.step.value_or(own ? own->step : wire::kNoStep);
        const wire::PartKey key{.queue = task.queue,
                                .item = parts.item,
                                .name = parts.names[i],
                                .parts = parts.parts,
                                .step = step,
                                .format = value.format,
                                .readers = task.readers,
                                .single = task.single};
        left_.push_back({left_.size(), &value, key.text(), key.assembly().partition});
      }
    }
    results_.resize(left_.size());
  }

  std::vector<Result<bool>> run() {
    Result<> going;
    while (!left_.empty() && going.ok()) {
      const Result<std::shared_ptr<const Routes>> routes = call_.core().router.routes(call_);
      going = routes.ok() ? step(**routes) : routes.error();
    }
    for (const Part& part : left_)
      results_[part.index] = error_of_put(going.error(), part.in_doubt);
    return std::move(results_);
  }

  bool may_have_stored() const { return may_have_stored_; }

 private:
  using Others = wire::Admit::Others;
  struct Part {
    size_t index;
    const QueueItem* value;
    std::string key;
    PartitionId partition;
    bool in_doubt = false;  // An earlier write of it may have happened, and no node could tell.
  };

  Result<> step(const Routes& routes) {
    LH_TRY(check_has_groups(routes));
    if (task_.may_rename) give_up_on_down_nodes(routes);
    if (left_.empty()) return {};
    wire::Confirm confirm{task_.queue};
    const Result<bool> admitted = admit(routes, confirm);
    if (admitted.ok() && !*admitted) return {};
    if (admitted.ok()) {
      std::vector<Endpoint*> heads;  // Its confirmation also wakes a taker.
      for (const Part& part : left_) {
        Endpoint* head = routes.head_of(routes.map.partition_of(hash_key(part.key)));
        if (head != nullptr && std::ranges::count(heads, head) == 0) heads.push_back(head);
      }
      store();
      for (Endpoint* head : heads) send_confirm(call_, *head, confirm);
      if (std::exchange(must_announce_, false))
        LH_TRY(announce_readers(call_, task_.queue, task_.readers));
    } else if (admitted.error().code == Errc::kUnavailable) {
      call_.note(admitted.error());
    } else {
      const bool asks_again =
          admitted.error().code == Errc::kFull && (refusals_++ == 0 || wait_left() > 0s);
      return asks_again ? Result<>() : admitted.error();
    }
    return left_.empty() ? Result<>() : call_.pause();
  }

  void give_up_on_down_nodes(const Routes& routes) {
    std::erase_if(left_, [&](const Part& part) {
      const Result<> is_up =
          part.in_doubt ? Result<>() : check_holder_is_up(routes, part.partition);
      if (!is_up.ok()) results_[part.index] = is_up.error();
      return !is_up.ok();
    });
  }

  Duration wait_left() const { return call_.started() + task_.options.wait - boot_time(); }

  // Such items are spread as partitions are, and so is their limit. But names spread them unevenly,
  // and they can go nowhere else. So a node that has refused one may use what the others do not.
  // Partitions whose heads do not answer count as using their share.
  Result<> borrow(const Routes& routes, wire::Admit& request) {
    const uint16_t head = routes.way(id_.partition).head;
    const Duration timeout = call_.core().part<Placement>().silence_timeout(0);
    const Census census =
        take_census(call_, routes, {.queue = task_.queue, .borrows = true}, timeout);
    uint64_t own = 0;
    uint64_t used_elsewhere = 0;
    uint64_t finished_elsewhere = 0;
    uint64_t unheard = routes.duties_in_all();
    request.others = Others::kWithinTheirShares;
    for (const Census::Node& node : census.nodes) {
      if (!node.stats.ok() &&
          (node.member == head || node.stats.error().code != Errc::kUnavailable))
        return node.stats.error();
      if (!node.stats.ok()) continue;
      const uint64_t headed = routes.duties_like(id_.partition, node.member);
      unheard -= headed;
      (node.member == head ? own : used_elsewhere) += node.bytes_for_limit;
      if (node.member == head) continue;
      finished_elsewhere += node.finished_bytes;
      if (node.bytes_for_limit > share_of(task_.limit, headed, routes))
        request.others = Others::kMayBorrow;
    }
    if (unheard > 0) request.others = Others::kMayBorrow;
    const uint64_t limit = task_.limit - share_of(task_.limit, unheard, routes);
    const uint64_t most = limit - std::min(limit, used_elsewhere);
    request.borrowed = {
        own + share_of(most - std::min(most, own), routes.duties_like(id_.partition, head), routes),
        most, limit - std::min(limit, finished_elsewhere)};
    return {};
  }

  // False if other writers have used the room that it had found, and it should ask again.
  Result<bool> admit(const Routes& routes, wire::Confirm& confirm) {
    if (task_.limit == 0 || std::ranges::any_of(left_, &Part::in_doubt)) return true;
    Endpoint* const head = routes.head_of(id_.partition);
    if (head == nullptr)
      return Error{Errc::kUnavailable, "the node that heads the item's partition is down"};
    const Stopwatch::During phase(call_, Stopwatch::Phase::kLimit);
    const wire::PartKey earlier{.queue = task_.queue, .item = parts_.item, .weak_hash = true};
    const uint64_t headed = routes.duties_like(id_.partition, routes.way(id_.partition).head);
    wire::Admit request{.queue = task_.queue,
                        .id = confirm.admission = call_.core().next_write_id(),
                        .share = share_of(task_.limit, headed, routes),
                        .item = id_,
                        .weak_hash = earlier.assembly().hash,
                        .wanted = parts_.parts};
    for (const Part& part : left_)
      request.parts.push_back({std::string(parts_.names[part.index]), size_of(*part.value)});
    if (refusals_ > 0) LH_TRY(borrow(routes, request));
    request.put_wait = wait_left();
    request.wait = std::clamp<Duration>(
        request.put_wait, 0s,
        std::min<Duration>(refusals_ * kFirstWaitForAShare, kLongestWaitForAShare));
    request.tentative = refusals_ == 0 || request.wait < request.put_wait;
    Call attempt =
        call_.one_attempt(request.wait, call_.core().part<Placement>().silence_timeout(0));
    const Question undo(confirm);
    const Result<std::string> answer = ask(attempt, *head, Question(request), &undo);
    LH_TRY(answer);
    const Result<wire::Admitted> admitted = wire::reply_to<wire::Admit>(wire::Status::kOk, *answer);
    LH_TRY(admitted);
    return !admitted->outdated;
  }

  // A part that may be renamed does not wait for its node, unless that may have stored it.
  void store() {
    const PutOptions options{{.keep = true, .ttl = task_.options.ttl}, true, task_.options.wait};
    std::vector<PutItem> puts;
    puts.reserve(left_.size());
    for (const Part& part : left_) puts.push_back(put_of(*part.value, part.key, options));
    Writer writer;
    if (task_.may_rename) writer.may_begin = check_holder_is_up;
    const std::vector<Attempted> attempts = put_once(call_, puts, false, kNever, false, {}, writer);
    std::vector<Part> tried = std::exchange(left_, {});
    for (size_t n = 0; n < tried.size(); ++n) settle(std::move(tried[n]), attempts[n]);
  }

  // A write keeps its id through a failover, so the head tells its retry from another's repeat.
  void settle(Part part, const Attempted& attempt) {
    Result<bool>& result = results_[part.index];
    part.in_doubt |= attempt.in_doubt;
    may_have_stored_ |= attempt.in_doubt || attempt.result.ok();
    if (!attempt.result.ok() && attempt.result.error().reason == Reason::kOtherReaders) {
      must_announce_ = true;
      left_.push_back(std::move(part));
    } else if (!attempt.result.ok() && attempt.result.error().code == Errc::kUnavailable) {
      if (task_.may_rename) call_.note(attempt.result.error());
      left_.push_back(std::move(part));
    } else if (!attempt.result.ok()) {
      result = error_of_put(attempt.result.error(), part.in_doubt);
    } else if (task_.may_rename) {  // No other writer has its name.
      call_.progressed(boot_time());
      result = true;
    } else if (!*attempt.result && part.in_doubt) {
      LH_PROBE("queue.writer_of_a_part_forgotten");
      result = Error{Errc::kUnavailable,
                     "the item has the part, but no node can tell whether this put stored it"};
    } else {
      result = attempt.result->has_value();
    }
  }

  const PartsTask& task_;
  Call& call_;
  const QueueParts& parts_;  // These two are of the first item.
  const wire::AssemblyId id_;
  std::vector<Part> left_;
  int refusals_ = 0;  // For the limit.
  bool may_have_stored_ = false;
  bool must_announce_ = false;
  std::vector<Result<bool>> results_;
};

Result<> check_items(std::span<const QueueParts> items, std::string_view queue,
                     std::string_view readers) {
  absl::flat_hash_set<std::string_view> names;
  for (const QueueParts& parts : items) {
    LH_TRY(check_parts(parts, !readers.empty()));
    if (!readers.empty()) LH_TRY(check_keys(parts, queue, readers));
    if (items.size() > 1 && !names.insert(parts.item).second) return item_given_twice();
  }
  return {};
}

Result<> prepare_put(Call& call, std::string_view queue, const QueueOptions& bounds,
                     std::string_view readers, std::span<const QueueParts> items) {
  auto& agreements = call.core().part<Agreements>();
  LH_TRY(agreements.check(call, queue, readers));
  LH_TRY(prepare_copies(call, wire::queue_prefix(queue), bounds.copies));
  const auto is_whole = [](const QueueParts& each) { return each.values.size() == each.parts; };
  if (std::ranges::all_of(items, is_whole)) return {};
  return agreements.check_copies(call, queue, bounds.copies == 1);
}

size_t values_in(std::span<const QueueParts> items) {
  size_t count = 0;
  for (const QueueParts& parts : items) count += parts.values.size();
  return count;
}

// Where the queue has bounds, one item's turn must not keep back those before it.
size_t items_in_a_run(std::span<const QueueParts> items, const QueueOptions& bounds) {
  if (bounds.limit != 0 || bounds.max_items != 0) return 1;
  size_t count = 0;
  for (size_t values = 0;
       count < items.size() && (values += items[count].values.size()) <= kWindow;)
    ++count;
  return count;
}

// The writers of an item's other parts may count on its place, so only a whole one gives that back.
std::vector<Result<bool>> put_under_max_items(const PartsTask& task, const QueueOptions& bounds,
                                              const QueueParts& parts) {
  const Reserving place{task.queue,
                        bounds,
                        parts.item,
                        {parts.values[0].step, 0, task.options.wait},
                        task.may_rename};
  std::vector<Result<bool>> stored;
  const Result<> placed = put_in_a_place(task.call, place, [&] {
    PartsPut put(task, {&parts, 1});
    stored = put.run();
    const bool is_whole = parts.values.size() == parts.parts;
    return is_whole && !put.may_have_stored() ? PlaceIs::kUnused : PlaceIs::kUsed;
  });
  if (!placed.ok()) stored.assign(parts.values.size(), placed.error());
  return stored;
}

std::vector<Result<bool>> put_run(const PartsTask& task, const QueueOptions& bounds,
                                  std::span<const QueueParts> items) {
  std::vector<Result<bool>> stored = bounds.max_items != 0 && !items[0].values.empty()
                                         ? put_under_max_items(task, bounds, items[0])
                                         : PartsPut(task, items).run();
  std::span<const Result<bool>> left = stored;
  for (const QueueParts& parts : items) {
    if (parts.parts > 0 && parts.values.size() == parts.parts &&
        std::ranges::all_of(left.first(parts.parts), &Result<bool>::ok))
      task.call.core().part<Reserver>().forget(task.queue, parts.item);
    left = left.subspan(parts.values.size());
  }
  return stored;
}

}  // namespace

std::vector<Result<bool>> put_parts(Core& core, std::string_view queue, const QueueOptions& bounds,
                                    std::span<const QueueParts> items,
                                    const QueuePutOptions& options, Names names) {
  static_assert(wire::kMaxParts <= kWindow);
  const size_t values = values_in(items);
  const std::string readers = readers_of(bounds);
  for (const Result<>& valid : {check_wait(options.wait), check_items(items, queue, readers)}) {
    if (!valid.ok()) return std::vector<Result<bool>>(values, valid.error());
  }
  Call call(core, options.wait);
  Stopwatch watch(call, "queue put", queue, values);
  if (const Result<> ready = prepare_put(call, queue, bounds, readers, items); !ready.ok())
    return std::vector<Result<bool>>(values, ready.error());
  const PartsTask task{call,
                       queue,
                       bounds.limit,
                       options,
                       readers,
                       bounds.copies == 1,
                       bounds.copies == 1 && names == Names::kDrawn};
  std::vector<Result<bool>> results;
  while (!items.empty()) {
    const size_t count = items_in_a_run(items, bounds);
    std::ranges::move(put_run(task, bounds, items.first(count)), std::back_inserter(results));
    items = items.subspan(count);
  }
  return results;
}

}  // namespace leasehold::client
