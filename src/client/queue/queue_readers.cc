#include "client/queue/queue_readers.h"

#include <map>
#include <set>

#include "base/error.h"
#include "client/core/questions.h"
#include "client/core/stopwatch.h"
#include "client/placement/placement.h"
#include "client/queue/queue_census.h"
#include "client/queue/queue_writes.h"
#include "client/reads/lookup.h"
#include "client/writes/write.h"

namespace leasehold::client {
namespace {

constexpr size_t kMostAgreements = 4096;
constexpr int kRoundsOfTending = 8;
constexpr Duration kFirstPauseInTending = 50us;

// Has the heads replace or remove the items' tickets now, so that a call which follows finds what
// it should. If that fails, they do so by themselves.
void have_tended(Call& call, std::string_view queue, std::span<const wire::AssemblyId> items) {
  const std::shared_ptr<const Routes> routes = call.core().router.current();
  std::map<uint16_t, std::vector<wire::Tend>> by_head;
  for (const wire::AssemblyId item : items) {
    if (routes->head_of(item.partition) == nullptr) continue;
    std::vector<wire::Tend>& own = by_head[routes->way(item.partition).head];
    if (own.empty() || own.back().items.size() == wire::kMaxTake) own.push_back({queue});
    own.back().items.push_back(item);
  }
  std::vector<std::pair<Endpoint*, wire::Tend>> left;
  for (auto& [head, requests] : by_head) {
    for (wire::Tend& request : requests)
      left.emplace_back(routes->endpoints[head], std::move(request));
  }
  for (int round = 0; round < kRoundsOfTending && !left.empty(); ++round) {
    if (round > 1) rpc::sleep(kFirstPauseInTending * (1 << round));
    Questions<wire::Tend> questions(call);
    for (const auto& [head, request] : left)
      questions.add(*head, request, call.core().part<Placement>().silence_timeout(0));
    const auto answers = questions.ask();
    auto asked = std::exchange(left, {});
    for (size_t i = 0; i < asked.size(); ++i) {
      if (!answers[i].ok()) continue;
      answers[i]->again ? left.push_back(std::move(asked[i]))
                        : send_confirm(call, *asked[i].first, {queue});  // It wakes takers.
    }
  }
}

// The turns that one call ends. Their other parts are stored first, and then the last of each.
class TurnEnds {
 public:
  TurnEnds(Call& call, std::span<const Finishing> items, const Additions& add)
      : call_(call), add_(add), results_(items.size(), true), staged_(items.size()) {
    keys_.reserve(items.size());
    for (const Finishing& each : items) {
      wire::PartKey& key = keys_.emplace_back(*wire::PartKey::parse(each.item->parts[0].key));
      const std::string_view reader = wire::ReaderName::parse(queue_of(each.item->key))->reader;
      key.step = wire::kNoStep;
      key.parts = std::max<size_t>(add.parts.size(), 1);
      key.counted = false;
      key.addition = {.reader = wire::number_of_reader(key.readers, reader).value_or(0),
                      .ticket = each.seal(),
                      .claim = each.claim(),
                      .id = call.core().next_write_id()};
    }
  }

  std::vector<Result<bool>> run(wire::Addition::Kind kind, std::span<const size_t> places) {
    static const QueueItem kNothing;
    const size_t count = add_.parts.size();
    for (size_t i = 0; i < keys_.size(); ++i) {
      for (size_t part = 0; part + 1 < count; ++part)
        enter(i, wire::Addition::Kind::kStaged, add_.parts[part].name,
              add_.parts[part].values[places[i]]);
    }
    flush();
    for (std::vector<size_t> left = all_indices(keys_.size());;) {
      for (const size_t i : left) {
        count == 0 ? enter(i, kind, "", kNothing)
                   : enter(i, kind, add_.parts.back().name, add_.parts.back().values[places[i]]);
      }
      flush();
      std::vector<wire::AssemblyId> ended;
      for (const size_t i : left) {
        if (is_going(i)) ended.push_back(keys_[i].assembly());
      }
      have_tended(call_, keys_[0].queue, ended);
      // In a full table, an end mark needs the slot that the ticket of an earlier one gives up.
      std::erase_if(left, [&](size_t i) {
        return results_[i].ok() || results_[i].error().code != Errc::kFull;
      });
      if (count > 0 || left.empty() || (ended.empty() && !call_.pause().ok())) break;
      for (const size_t i : left) results_[i] = true;
    }
    remove_refused_additions();
    return std::move(results_);
  }

 private:
  struct Write {
    size_t item;
    std::string key;
    const QueueItem* value;
    bool is_last;
  };

  bool is_going(size_t item) const { return results_[item].ok() && *results_[item]; }

  void enter(size_t item, wire::Addition::Kind kind, std::string_view name,
             const QueueItem& value) {
    if (!is_going(item)) return;
    wire::PartKey key = keys_[item];
    key.addition.kind = kind;
    key.name = name;
    key.format = value.format;
    std::string text = key.text();
    if (const Result<> fits = check_key_of_part(text); !fits.ok())
      return void(results_[item] = fits.error());
    writes_.push_back({item, std::move(text), &value, key.addition.is_last()});
    if (writes_.size() == kWindow) flush();
  }

  void flush() {
    if (writes_.empty()) return;
    std::vector<PutItem> puts;
    puts.reserve(writes_.size());
    for (const Write& write : writes_)
      puts.push_back(put_of(*write.value, write.key, {{.keep = true}, true, add_.wait}));
    const std::vector<Attempted> attempts = put_once(call_, puts, true);
    for (size_t n = 0; n < attempts.size(); ++n) {
      const auto& [result, in_doubt, sent] = attempts[n];
      if (writes_[n].is_last && in_doubt) staged_[writes_[n].item].clear();
      if (!writes_[n].is_last && (result.ok() || in_doubt))
        staged_[writes_[n].item].push_back(writes_[n].key);
      if (!is_going(writes_[n].item)) continue;
      results_[writes_[n].item] =
          result.ok() ? Result<bool>(result->has_value())
                      : error_of_put(result.error(), in_doubt && writes_[n].is_last);
    }
    writes_.clear();
  }

  // They would otherwise hold, until the lease ends, the room that another attempt needs.
  void remove_refused_additions() {
    std::vector<FinishItem> parts;
    for (size_t i = 0; i < results_.size(); ++i) {
      if (results_[i].ok() || results_[i].error().code == Errc::kUnavailable) continue;
      for (const std::string& key : staged_[i]) parts.push_back({key});
    }
    if (!parts.empty()) write_finishes(call_.core(), parts);
  }

  Call& call_;
  const Additions& add_;
  std::vector<wire::PartKey> keys_;  // What the parts of each addition share.
  std::vector<Write> writes_;
  std::vector<Result<bool>> results_;
  std::vector<std::vector<std::string>> staged_;  // None where the last part is in doubt.
};

Result<> ask_all(Call& call, const wire::Inspect& check) {
  const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
  LH_TRY(routes);
  const Census census =
      take_census(call, **routes, check, call.core().part<Placement>().silence_timeout(0));
  for (const Census::Node& node : census.nodes) {
    if (!node.stats.ok() && node.stats.error().code != Errc::kUnavailable)
      return node.stats.error();
  }
  return {};
}

}  // namespace

Result<> announce_readers(Call& call, std::string_view queue, std::string_view readers) {
  wire::Inspect check{.queue = queue, .checks_readers = true, .readers = readers};
  LH_TRY(ask_all(call, check));
  check.announces_readers = true;
  return ask_all(call, check);
}

Result<> Agreements::check(Call& call, std::string_view queue, std::string_view readers) {
  if (readers.empty()) return {};
  return ask_once(call, {.queue = queue, .checks_readers = true, .readers = readers});
}

Result<> Agreements::check_copies(Call& call, std::string_view queue, bool single) {
  const Result<std::shared_ptr<const Routes>> routes = call.core().router.routes(call);
  LH_TRY(routes);
  if (!(*routes)->has_singles() || !(*routes)->map.single_prefixes.admit(wire::queue_prefix(queue)))
    return {};
  return ask_once(call, {.queue = queue, .checks_copies = true, .single = single});
}

Result<> Agreements::ask_once(Call& call, const wire::Inspect& check) {
  std::string request = wire::encode(check);
  if (const Lock lock(mutex_); checked_.contains(request)) return {};
  LH_TRY(ask_all(call, check));
  const Lock lock(mutex_);
  if (checked_.size() == kMostAgreements) checked_.clear();
  checked_.insert(std::move(request));
  return {};
}

Result<> check_reader(std::string_view readers, std::string_view reader) {
  if (wire::number_of_reader(readers, reader) || (readers.empty() && reader.empty())) return {};
  if (reader.empty())
    return fail(Errc::kInvalidArgument, "a take must name its reader, which is one of {}", readers);
  return fail(Errc::kInvalidArgument, "'{}' is no reader of this handle, which has readers=[{}]",
              reader, readers);
}

Result<std::string> name_for_take(std::string_view queue, std::string_view readers,
                                  const TakeOptions& options) {
  LH_TRY(check_reader(readers, options.reader));
  if (readers.empty()) {
    if (options.parts.empty() && options.after.empty()) return std::string(queue);
    return Error{Errc::kInvalidArgument, "a take names parts only in a queue with readers"};
  }
  std::map<std::string_view, bool> is_fetched;
  for (const std::string& part : options.after) is_fetched[part] = false;
  for (const std::string& part : options.parts) is_fetched[part] = true;
  wire::ReaderName name{queue, options.reader, readers};
  for (const auto& [part, fetched] : is_fetched) {
    LH_TRY(check_part_name(part));
    name.needs.push_back({part, fetched});
  }
  std::string text = name.text();
  if (text.size() <= wire::kMaxSelectionName) return text;
  return fail(Errc::kInvalidArgument, "the names in a take have over {} bytes in all",
              wire::kMaxSelectionName);
}

Result<> check_additions(const Additions& add, size_t count) {
  LH_TRY(check_wait(add.wait));
  if (add.parts.size() > wire::kMaxParts)
    return fail(Errc::kInvalidArgument, "an item has up to {} parts", wire::kMaxParts);
  std::set<std::string_view> names;
  for (const auto& [name, values] : add.parts) {
    LH_TRY(check_part_name(name));
    if (!names.insert(name).second)
      return Error{Errc::kInvalidArgument, "a part's name was given twice"};
    if (values.size() != count) {
      return fail(Errc::kInvalidArgument, "'{}' has {} values, and there are {} items", name,
                  values.size(), count);
    }
  }
  return {};
}

std::vector<Result<bool>> end_turns(Core& core, std::span<const Finishing> items,
                                    wire::Addition::Kind kind, const Additions& add,
                                    std::span<const size_t> places) {
  Call call(core, add.wait);
  Stopwatch watch(call, "done", wire::root_of(items[0].item->key), items.size());
  return TurnEnds(call, items, add).run(kind, places);
}

}  // namespace leasehold::client
