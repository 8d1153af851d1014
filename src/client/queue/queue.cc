// The calls of Queue and Batch.
#include <exception>

#include "base/error.h"
#include "client/process.h"
#include "client/queue/queue_census.h"
#include "client/queue/queue_items.h"
#include "client/queue/queue_parts.h"
#include "client/queue/queue_put.h"
#include "client/queue/queue_readers.h"
#include "client/queue/queue_renewer.h"
#include "client/queue/queue_reserve.h"
#include "client/queue/queue_reserver.h"
#include "client/queue/queue_take.h"
#include "client/queue/queue_views.h"
#include "client/queue/queue_writes.h"
#include "client/reads/lookup.h"
#include "client/writes/task_writes.h"

namespace leasehold {

using client::Claims;
using wire::Return;

namespace {

Result<> check_take(size_t count, const TakeOptions& options) {
  LH_TRY(client::check_wait(options.wait));
  if (count == 0) return Error{Errc::kInvalidArgument, "the count must be at least 1"};
  if (options.at_least == 0 || options.at_least > count)
    return fail(Errc::kInvalidArgument, "at_least must be from 1 to the count, which is {}", count);
  if (options.set_aside && (options.wait > 0s || options.stale == Stale::kWait))
    return Error{Errc::kInvalidArgument, "items that are set aside cannot be waited for"};
  return {};
}

// Gives the name that its requests carry.
Result<std::string> prepare_take(client::Core& core, std::string_view queue,
                                 const QueueOptions& own, size_t count,
                                 const TakeOptions& options) {
  LH_TRY(check_take(count, options));
  const std::string readers = client::readers_of(own);
  Result<std::string> name = client::name_for_take(queue, readers, options);
  if (!name.ok() || readers.empty()) return name;
  client::Call call(core);
  LH_TRY(core.part<client::Agreements>().check(call, queue, readers));
  return name;
}

// In a queue with readers, every item has a name.
// A name decides an item's node, so one with a single copy is drawn until that node is up.
// `singles` is null for other items.
std::string new_item_name(client::Core& core, uint64_t call, std::string_view queue,
                          const client::Routes* singles) {
  constexpr int kMostDraws = 64;
  for (int draws = 1;; ++draws) {
    std::string name = fmt::format("{:016x}{:016x}", call, core.next_write_id());
    if (singles == nullptr || draws == kMostDraws ||
        client::check_holder_is_up(*singles, wire::AssemblyId::of(queue, name, true).partition)
            .ok())
      return name;
  }
}

// Gives the indices of those whose names turned out to be of a node that is down.
std::vector<size_t> put_with_new_names(client::Core& core, std::string_view queue,
                                       const QueueOptions& own, std::span<const QueueItem> items,
                                       std::span<const size_t> due, const QueuePutOptions& options,
                                       std::span<Result<>> results) {
  std::vector<std::string> names(due.size());
  std::vector<QueueParts> named(due.size());
  client::Call call(core);
  const uint64_t id = call.random();
  std::shared_ptr<const client::Routes> routes;
  if (own.copies == 1) {
    const auto current = core.router.routes(call);
    if (!current.ok()) {
      for (const size_t i : due) results[i] = current.error();
      return {};
    }
    routes = *current;
  }
  for (size_t n = 0; n < due.size(); ++n) {
    names[n] = new_item_name(core, id, queue, routes.get());
    named[n] = {names[n], 1, {&kOnlyPart, 1}, {&items[due[n]], 1}};
  }
  const auto stored = client::put_parts(core, queue, own, named, options, client::Names::kDrawn);
  std::vector<size_t> misnamed;
  for (size_t n = 0; n < due.size(); ++n) {
    results[due[n]] = stored[n].ok() ? Result<>() : stored[n].error();
    if (!stored[n].ok() && stored[n].error().reason == Reason::kOnlyCopyDown)
      misnamed.push_back(due[n]);
  }
  return misnamed;
}

// A clear waits for an interrupted put to end, which could otherwise send its items again.
class ListedPut {
 public:
  ListedPut(client::Core& core, std::string_view queue)
      : prefix_(wire::queue_prefix(queue)), listed_(core.part<client::TaskWrites>(), {&key_, 1}) {}

 private:
  std::string prefix_;
  std::string_view key_ = prefix_;
  client::TaskWrites::Listed listed_;
};

}  // namespace

Result<Queue> Client::queue(std::string_view name, const QueueOptions& options) const {
  LH_TRY(wire::check_queue_name(name));
  if (options.max_deliveries == 0 || options.max_deliveries >= UINT16_MAX)
    return fail(Errc::kInvalidArgument, "max_deliveries is from 1 to {}", UINT16_MAX - 1);
  if (!options.readers.empty()) LH_TRY(wire::join_readers(options.readers));
  return Queue(cores_, name, options);
}

std::vector<Result<>> Queue::put_many(std::span<const QueueItem> items,
                                      const QueuePutOptions& options) const {
  constexpr int kMostNamings = 4;
  client::Core& core = *cores_->core();
  const ListedPut listed(core, name_);
  if (options_.readers.empty()) return client::put_items(core, name_, options_, items, options);
  std::vector<Result<>> results(items.size());
  std::vector<size_t> due = client::all_indices(items.size());
  for (int namings = 0; namings < kMostNamings && !due.empty(); ++namings)
    due = put_with_new_names(core, name_, options_, items, due, options, results);
  return results;
}

std::vector<Result<bool>> Queue::put_parts(const QueueParts& parts,
                                           const QueuePutOptions& options) const {
  return put_parts_of_many({&parts, 1}, options);
}

std::vector<Result<bool>> Queue::put_parts_of_many(std::span<const QueueParts> items,
                                                   const QueuePutOptions& options) const {
  client::Core& core = *cores_->core();
  const ListedPut listed(core, name_);
  return client::put_parts(core, name_, options_, items, options);
}

Result<> Queue::put(const QueueItem& item, const QueuePutOptions& options) const {
  return std::move(put_many({&item, 1}, options)[0]);
}

Result<bool> Queue::put_named(std::string_view name, const QueueItem& item,
                              const QueuePutOptions& options) const {
  return std::move(put_parts({name, 1, {&kOnlyPart, 1}, {&item, 1}}, options)[0]);
}

Result<bool> Queue::reserve(std::string_view item, const ReserveOptions& options) const {
  return client::reserve(*cores_->core(), {name_, options_, item, options});
}

Result<> Queue::unreserve(std::string_view item) const {
  return client::unreserve(*cores_->core(), name_, item);
}

Result<Batch> Queue::take(size_t count, const TakeOptions& options) const {
  const Result<std::string> name = prepare_take(*cores_->core(), name_, options_, count, options);
  if (!name.ok()) {
    if (options.group) options.group(false);
    return name.error();
  }
  Result<Batch> batch = client::Taking(client(), *name, options_, count, options).run();
  LH_TRY(batch);
  batch->cores_ = cores_;
  if (options.view) {
    for (TakenItem& item : batch->items_)
      client::watch_views(item, batch->claims_->lease(item.number));
  }
  return batch;
}

Client Queue::client() const { return Client(cores_); }

Result<QueueStats> Queue::stats(std::string_view reader) const {
  if (reader.empty()) return client::whole_census(*cores_->core(), {name_});
  LH_TRY(client::check_reader(client::readers_of(options_), reader));
  return client::whole_census(*cores_->core(), {wire::lane_name(name_, reader)});
}

Result<> Queue::clear() const {
  cores_->core()->part<client::Reserver>().forget_all(name_);
  LH_TRY(client().remove_prefix(wire::queue_prefix(name_)));
  return {};
}

Batch& Batch::operator=(Batch&& other) noexcept {
  const Batch old(std::move(*this));
  cores_ = std::move(other.cores_);
  core_ = std::move(other.core_);
  claims_ = std::move(other.claims_);
  items_ = std::move(other.items_);
  memory_ = std::move(other.memory_);
  dropped_ = std::move(other.dropped_);
  return *this;
}

Batch::~Batch() { hand_back(); }

bool Batch::holds_any() const { return claims_ && !core_->inherited() && claims_->holds_any(); }

void Batch::let_go(void (*mark)(Claims&)) {
  if (!claims_ || core_->inherited() || claims_->detached) return;
  mark(*claims_);
  core_->part<client::Renewer>().hand_back(claims_);
}

void Batch::hand_back() {
  if (!claims_) return;
  const std::exception_ptr handled = std::current_exception();
  if (std::uncaught_exceptions() > claims_->uncaught_at_take ||
      (handled && handled != claims_->handled_at_take))
    return hand_back_failed();
  let_go([](Claims& claims) {
    claims.mark_returning(claims.untried ? Return::kDeclined : Return::kFailed);
  });
}

void Batch::hand_back_failed() {
  let_go([](Claims& claims) { claims.mark_returning(Return::kFailed); });
}

void Batch::hand_back_unread() {
  let_go([](Claims& claims) { claims.mark_returning(Return::kUnread); });
}

void Batch::abandon() {
  let_go([](Claims& claims) { claims.forget_held(); });
}

std::vector<Result<bool>> Batch::done() { return done(client::all_indices(items_.size())); }

std::vector<Result<bool>> Batch::done(std::span<const size_t> indices, const Additions& add) {
  return end(indices, add, false);
}

std::vector<Result<bool>> Batch::hand_back(std::span<const size_t> indices, const Additions& add) {
  return end(indices, add, true);
}

std::vector<Result<bool>> Batch::end(std::span<const size_t> indices, const Additions& add,
                                     bool goes_on) {
  if (const Result<> valid = client::check_end(items_, add, indices.size(), goes_on); !valid.ok())
    return std::vector<Result<bool>>(indices.size(), valid.error());
  if (claims_) claims_->untried = false;
  std::vector<Result<bool>> results(indices.size());
  std::vector<client::Finishing> items;
  std::vector<size_t> asked;
  for (size_t i = 0; i < indices.size(); ++i) {
    if (const Result<> valid = client::check_index(indices[i], items_.size()); !valid.ok()) {
      results[i] = valid.error();
      continue;
    }
    const TakenItem& item = items_[indices[i]];
    if (core_->inherited()) {
      results[i] = client::parents_batch();
    } else if (const Claims::State state = claims_->state(item.number);
               state == Claims::State::kReturning || state == Claims::State::kReturned) {
      results[i] = Error{Errc::kLeaseInvalid, "the item has been handed back"};
    } else if (state == Claims::State::kDone) {
      results[i] = false;
    } else {
      items.push_back({&item, claims_->lease(item.number), !add.parts.empty()});
      asked.push_back(i);
    }
  }
  if (items.empty()) return results;
  std::vector<Result<bool>> finished = client::finish_items(*core_, items, add, asked, goes_on);
  for (size_t i = 0; i < asked.size(); ++i) {
    if (finished[i].ok())
      claims_->mark_ended(items[i].item->number, goes_on && *finished[i] ? Claims::State::kReturned
                                                                         : Claims::State::kDone);
    results[asked[i]] = std::move(finished[i]);
  }
  return results;
}

}  // namespace leasehold
