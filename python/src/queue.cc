// The calls under leasehold.Queue and leasehold.Batch, which are in leasehold/_queue.py.
#include <absl/container/flat_hash_map.h>
#include <nanobind/stl/optional.h>

#include <algorithm>
#include <deque>

#include "arguments.h"
#include "batch.h"
#include "client/internals.h"
#include "client/queue/queue_reserve.h"
#include "errors.h"
#include "operation.h"

namespace leasehold::python {
namespace {

using namespace nb::literals;

std::vector<std::string> to_names(nb::handle names) {
  std::vector<std::string> all;
  if (names.is_none()) return all;
  const nb::tuple given = to_tuple(names);
  all.reserve(given.size());
  for (const nb::handle name : given) all.emplace_back(Key(name).text());
  return all;
}

// A (name, limit, max_deliveries, max_items, readers, copies) tuple.
class QueueName {
 public:
  explicit QueueName(nb::handle queue)
      : name_(queue[0]),
        options_{
            to_unsigned(nb::cast<int64_t>(queue[1]), "limit"),
            static_cast<uint32_t>(std::clamp<int64_t>(nb::cast<int64_t>(queue[2]), 0, INT32_MAX)),
            to_unsigned(nb::cast<int64_t>(queue[3]), "max_items"), to_names(queue[4]),
            nb::cast<uint32_t>(queue[5])} {}

  Result<Queue> open(const Client& client) const { return client.queue(name_.text(), options_); }

 private:
  Key name_;
  QueueOptions options_;
};

class QueuePut {
 public:
  // `items` are (value, format) pairs. `parts` is None, or (the item of each, parts, the name of
  // each).
  QueuePut(nb::handle queue, nb::handle items, nb::handle parts, std::optional<int64_t> step,
           double wait, std::optional<double> ttl, bool return_exceptions)
      : queue_(queue),
        options_{to_duration(wait, "wait"), ttl ? to_positive_duration(*ttl, "ttl") : Duration(0)},
        return_exceptions_(return_exceptions),
        has_names_(!parts.is_none()) {
    const nb::tuple pairs = to_tuple(items);
    values_.reserve(pairs.size());
    for (const nb::handle pair : pairs) {
      items_.push_back(to_item(values_.emplace_back(pair[0]), pair[1]));
      if (step) items_.back().step = to_unsigned(*step, "step");
    }
    if (has_names_) group_by_item(parts);
  }

  void run(const Client& client, WithGil /*with_gil*/) {
    const Result<Queue> queue = queue_.open(client);
    if (!queue.ok()) {
      results_.assign(items_.size(), queue.error());
    } else if (has_names_) {
      std::vector<Result<bool>> stored = queue->put_parts_of_many(parts_, options_);
      results_.resize(stored.size());
      for (size_t i = 0; i < stored.size(); ++i) results_[order_[i]] = std::move(stored[i]);
    } else {
      for (const Result<>& put : queue->put_many(items_, options_))
        results_.push_back(put.ok() ? Result<bool>(true) : put.error());
    }
  }

  nb::object finish() {
    return unwrap_batch(std::move(results_), return_exceptions_, [&](bool stored) -> nb::object {
      return has_names_ ? nb::cast(stored) : nb::none();
    });
  }

 private:
  // Items keep the order in which they first come.
  void group_by_item(nb::handle parts) {
    const nb::tuple items = to_tuple(parts[0]);
    const nb::tuple names = to_tuple(parts[2]);
    if (items.size() != items_.size() || names.size() != items_.size())
      raise({Errc::kInvalidArgument, "item and part need one name for each value"});
    const auto wanted =
        static_cast<uint32_t>(std::clamp<int64_t>(nb::cast<int64_t>(parts[1]), 0, INT32_MAX));
    absl::flat_hash_map<std::string_view, size_t> numbers;
    std::vector<std::vector<size_t>> members;
    for (size_t i = 0; i < items.size(); ++i) {
      const auto [known, is_new] =
          numbers.try_emplace(keys_.emplace_back(items[i]).text(), parts_.size());
      if (is_new) parts_.push_back({known->first, wanted});
      (is_new ? members.emplace_back() : members[known->second]).push_back(i);
    }
    const std::vector<QueueItem> given = items_;
    names_.resize(given.size());
    for (size_t n = 0; n < members.size(); ++n) {
      parts_[n].names = std::span(names_).subspan(order_.size(), members[n].size());
      parts_[n].values = std::span(items_).subspan(order_.size(), members[n].size());
      for (const size_t i : members[n]) {
        names_[order_.size()] = keys_.emplace_back(names[i]).text();
        items_[order_.size()] = given[i];
        order_.push_back(i);
      }
    }
  }

  QueueName queue_;
  QueuePutOptions options_;
  bool return_exceptions_;
  bool has_names_;
  std::vector<Value> values_;
  std::vector<QueueItem> items_;
  std::deque<Key> keys_;
  std::vector<std::string_view> names_;
  std::vector<QueueParts> parts_;
  std::vector<size_t> order_;  // Where the caller had each of `items_`.
  std::vector<Result<bool>> results_;
};

class QueueTake {
 public:
  QueueTake(nb::handle queue, int64_t count, double wait, int64_t at_least, int64_t min_step,
            bool set_aside, bool fetch, bool view, bool waits_for_stragglers, nb::handle reader,
            nb::handle parts, nb::handle after, nb::handle allocate, nb::handle group)
      : queue_(queue),
        count_(to_unsigned(count, "count")),
        options_{.wait = to_duration(wait, "wait"),
                 .at_least = to_unsigned(at_least, "at_least"),
                 .min_step = to_unsigned(min_step, "min_step"),
                 .set_aside = set_aside,
                 .fetch = fetch,
                 .view = view,
                 .stale = waits_for_stragglers ? Stale::kWait : Stale::kDrop,
                 .reader = reader.is_none() ? "" : std::string(Key(reader).text()),
                 .parts = to_names(parts),
                 .after = to_names(after)},
        buffers_(allocate),
        group_(nb::borrow(group)) {}

  void run(const Client& client, WithGil with_gil) {
    TakeOptions options = options_;
    // After the vote, the take goes on without an item that it has no memory for.
    options.buffers = [&](std::span<TakenItem> pieces) {
      with_gil([&] { buffers_.give(pieces, !has_passed_vote_); });
    };
    if (!group_.is_none()) {
      options.group = [&](bool has_share) {
        bool all_have = false;
        with_gil([&] { all_have = nb::cast<bool>(call_back(group_, nb::bool_(has_share))); });
        return has_passed_vote_ = all_have;
      };
    }
    const Result<Queue> queue = queue_.open(client);
    Result<Batch> batch = queue.ok() ? queue->take(count_, options) : queue.error();
    batch.ok() ? void(batch_.emplace(*std::move(batch))) : void(failure_ = batch.error());
  }

  // The batch, and its items' buffers if they were fetched.
  nb::object finish() {
    if (!batch_) raise(failure_);
    const nb::object buffers = options_.fetch ? buffers_.of(batch_->items()) : nb::none();
    return nb::make_tuple(nb::cast(*std::move(batch_)), buffers);
  }

 private:
  QueueName queue_;
  size_t count_;
  TakeOptions options_;
  ItemDestinations buffers_;
  nb::object group_;
  std::optional<PyBatch> batch_;
  Error failure_{};
  bool has_passed_vote_ = false;
};

// A reserve that is cancelled or interrupted drops this before its caller has seen it.
class NewReservation {
 public:
  NewReservation(const Client& client, std::string_view queue, std::string_view item)
      : client_(client), queue_(queue), item_(item) {}
  NewReservation(NewReservation&& other) noexcept
      : client_(std::exchange(other.client_, std::nullopt)),
        queue_(std::move(other.queue_)),
        item_(std::move(other.item_)) {}
  NewReservation& operator=(NewReservation&&) = delete;
  ~NewReservation() {
    if (client_) client::undo_reserve(*client::Internals::core(*client_), queue_, item_);
  }

  void keep() { client_.reset(); }

 private:
  std::optional<Client> client_;
  std::string queue_;
  std::string item_;
};

class QueueReserve {
 public:
  QueueReserve(nb::handle queue, nb::handle item, std::optional<int64_t> step, int64_t size,
               double wait)
      : queue_(queue),
        item_(item),
        options_{step ? std::optional(to_unsigned(*step, "step")) : std::nullopt,
                 to_unsigned(size, "size"), to_duration(wait, "wait")} {}

  void run(const Client& client, WithGil /*with_gil*/) {
    const Result<Queue> queue = queue_.open(client);
    result_ = queue.ok() ? queue->reserve(item_.text(), options_) : queue.error();
    if (result_.ok() && *result_) made_.emplace(client, queue->name(), item_.text());
  }
  nb::object finish() {
    return unwrap(std::move(result_)) ? nb::cast(*std::move(made_)) : nb::none();
  }

 private:
  QueueName queue_;
  Key item_;
  ReserveOptions options_;
  Result<bool> result_;
  std::optional<NewReservation> made_;
};

class QueueUnreserve {
 public:
  QueueUnreserve(nb::handle queue, nb::handle item) : queue_(queue), item_(item) {}
  void run(const Client& client, WithGil /*with_gil*/) {
    const Result<Queue> queue = queue_.open(client);
    result_ = queue.ok() ? queue->unreserve(item_.text()) : queue.error();
  }
  nb::object finish() {
    unwrap(std::move(result_));
    return nb::none();
  }

 private:
  QueueName queue_;
  Key item_;
  Result<> result_;
};

class QueueFigures {
 public:
  QueueFigures(nb::handle queue, nb::handle reader)
      : queue_(queue), reader_(reader.is_none() ? "" : Key(reader).text()) {}
  void run(const Client& client, WithGil /*with_gil*/) {
    const Result<Queue> queue = queue_.open(client);
    result_ = queue.ok() ? queue->stats(reader_) : queue.error();
  }
  nb::object finish() {
    const QueueStats stats = unwrap(std::move(result_));
    nb::dict figures;
    for (const auto& [name, field] : QueueStats::counts()) figures[name] = stats.*field;
    figures["oldest_seconds"] = std::chrono::duration<double>(stats.oldest).count();
    return figures;
  }

 private:
  QueueName queue_;
  std::string reader_;
  Result<QueueStats> result_;
};

class QueueClear {
 public:
  explicit QueueClear(nb::handle queue) : queue_(queue) {}
  void run(const Client& client, WithGil /*with_gil*/) {
    const Result<Queue> queue = queue_.open(client);
    result_ = queue.ok() ? queue->clear() : queue.error();
  }
  nb::object finish() {
    unwrap(std::move(result_));
    return nb::none();
  }

 private:
  QueueName queue_;
  Result<> result_;
};

nb::object queue(nb::handle self, nb::handle name, std::optional<Strict<int64_t>> limit,
                 Strict<int64_t> max_deliveries, std::optional<Strict<int64_t>> max_items,
                 nb::handle pack, nb::handle readers, std::optional<Strict<int64_t>> copies) {
  if (limit && *limit == 0) raise({Errc::kInvalidArgument, "limit must be above 0, or None"});
  if (max_items && *max_items == 0)
    raise({Errc::kInvalidArgument, "max_items must be above 0, or None"});
  const nb::tuple described = nb::make_tuple(
      name, limit ? *limit : int64_t{0}, max_deliveries, max_items ? *max_items : int64_t{0},
      readers.is_none() ? nb::none() : nb::object(to_tuple(readers)), to_copies(copies));
  if (!readers.is_none() && to_names(described[4]).empty())
    raise({Errc::kInvalidArgument, "readers must have a name, or be None"});
  unwrap(QueueName(described).open(nb::cast<const PyClient&>(self).open()));
  return call_back(nb::module_::import_("leasehold._queue").attr("Queue"), self, described, pack);
}

// A few members that are up. The client's own addresses may all have left the cluster.
nb::list some_members(const PyClient& self) {
  constexpr size_t kMost = 3;
  nb::list addresses;
  if (self.is_closed()) return addresses;
  const auto routes = client::Internals::core(self.open())->router.current();
  if (routes == nullptr || routes->map.members.size() == 1) return addresses;
  for (const Member& member : routes->map.members) {
    if (member.up && !member.draining && addresses.size() < kMost)
      addresses.append(key_text(member.address));
  }
  return addresses;
}

PyShare open_share(const PyClient& self, nb::handle queue, const nb::bytes& text) {
  const Queue opened = unwrap(QueueName(queue).open(self.open()));
  return PyShare(unwrap(opened.share({text.c_str(), text.size()})));
}

}  // namespace

void bind_queue(nb::module_& module, ClientClass& client) {
  using nb::handle;
  using std::optional;
  bind_batches(module, client);
  client.def("_queue_share", open_share);
  client.def("_some_members", some_members);
  client.def("queue", queue, "name"_a.none(), nb::kw_only(), "limit"_a = nb::none(),
             "max_deliveries"_a = QueueOptions().max_deliveries, "max_items"_a = nb::none(),
             "pack"_a.none() = "ints", "readers"_a = nb::none(), "copies"_a = nb::none(),
             "A handle to the work queue of that name. It sends nothing.");
  define<QueuePut, handle, handle, handle, optional<int64_t>, double, optional<double>, bool>(
      client, "_queue_put", "queue"_a, "items"_a, "parts"_a.none(), "step"_a.none(), "wait"_a,
      "ttl"_a.none(), "return_exceptions"_a);
  define<QueueTake, handle, int64_t, double, int64_t, int64_t, bool, bool, bool, bool, handle,
         handle, handle, handle, handle>(
      client, "_queue_take", "queue"_a, "count"_a, "wait"_a, "at_least"_a, "min_step"_a,
      "set_aside"_a, "fetch"_a, "view"_a, "waits_for_stragglers"_a, "reader"_a.none(),
      "parts"_a.none(), "after"_a.none(), "allocate"_a, "group"_a.none());
  nb::class_<NewReservation>(module, "_NewReservation").def("keep", &NewReservation::keep);
  define<QueueReserve, handle, handle, optional<int64_t>, int64_t, double>(
      client, "_queue_reserve", "queue"_a, "item"_a.none(), "step"_a.none(), "size"_a, "wait"_a);
  define<QueueUnreserve, handle, handle>(client, "_queue_unreserve", "queue"_a, "item"_a.none());
  define<QueueFigures, handle, handle>(client, "_queue_stats", "queue"_a, "reader"_a.none());
  define<QueueClear, handle>(client, "_queue_clear", "queue"_a);
}

}  // namespace leasehold::python
