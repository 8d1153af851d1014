#include "queue_user.h"

#include "base/probe.h"
#include "wire/queue_messages.h"

namespace leasehold::sim {
namespace {

using Answer = Call::Answer;
using wire::Type;

constexpr uint64_t kFreshStep = 1;

Queue queue_of(const Program& program) { return program.queue({.max_deliveries = 1000}); }

}  // namespace

QueueUser::QueueUser(Fleet& fleet, QueueHistory& history, int host, bool calm)
    : fleet_(fleet),
      world_(fleet.world),
      history_(history),
      program_(fleet, host, *this, calm ? 2s : world_.one_of<Duration>({300ms, 1s, 5s}), calm) {}

template <typename Write>
Doubt& QueueUser::doubt_of(Writes& writes, const Request& request) {
  const auto write = request.as<Write>();
  return writes[std::string(write.key)][write.id];
}

bool QueueUser::in_doubt(Writes& writes, const std::string& key) {
  return std::ranges::any_of(writes[key], [](const auto& each) { return each.second.remains(); });
}

void QueueUser::sent(const Request& request) {
  if (request.header.type == Type::kPut) {
    const std::string key(request.as<wire::Put>().key);
    history_[value_of(request.value)].tried.insert(key);
    fleet_.history.keys[key];
    doubt_of<wire::Put>(puts_, request).sent();
  } else if (request.header.type == wire::Finish::kType) {
    doubt_of<wire::Finish>(finishes_, request).sent();
  } else if (request.header.type == wire::Take::kType) {
    if (request.as<wire::Take>().via == wire::Take::Via::kLead) LH_PROBE("sim.lead_followed");
  }
}

void QueueUser::heard(const Request& request, const wire::Frame& reply) {
  const Type type = request.header.type;
  const wire::Status status = reply.header.status;
  if (type == Type::kPut) doubt_of<wire::Put>(puts_, request).heard(status);
  if (type == wire::Finish::kType) doubt_of<wire::Finish>(finishes_, request).heard(status);
  if (type != wire::Take::kType || status != wire::Status::kOk) return;
  wire::Delivery delivery;
  LH_CHECK(wire::decode(reply.body, delivery));
  for (const wire::Delivered& each : delivery.items) {
    world_.trace("client {}: is given {} of partition {} in epoch {}", program_.host(), each.key,
                 each.partition, reply.header.epoch);
    const Handout handout{.key = each.key,
                          .asked = request.sent,
                          .got = world_.now(),
                          .held_until = request.sent + delivery.ttl,
                          .redelivered = each.redelivered,
                          .unread = true};
    delivered_.push_back(&item_under(each.key).handouts.emplace_back(handout));
  }
}

ItemHistory& QueueUser::item_under(const std::string& key) {
  const auto found = std::ranges::find_if(
      history_, [&](const auto& each) { return each.second.tried.contains(key); });
  LH_CHECK(found != history_.end());
  return found->second;
}

void QueueUser::put(size_t count) {
  const uint64_t first = uint64_t{1'000'000} * program_.host() + values_ + 1;
  values_ += count;
  std::deque<std::string> values;
  std::vector<QueueItem> items;
  for (uint64_t value = first; value < first + count; ++value) {
    const bool stale = history_[value].stale = world_.percent(10);
    values.push_back(bytes_of(value, 8 + world_.below(fleet_.setting.largest_value)));
    items.push_back({as_bytes(values.back()), stale ? 0 : kFreshStep});
  }
  const Duration wait = world_.percent(20) ? world_.up_to(2s) : 0s;
  const std::vector<Result<>> results = queue_of(program_).put_many(items, {.wait = wait});
  for (size_t i = 0; i < count; ++i) {
    ItemHistory& item = history_[first + i];
    for (const std::string& key : item.tried) {
      if (in_doubt(puts_, key)) item.keys.insert(key);
      world_.trace("client {}: item {} is {}", program_.host(), first + i, key);
    }
    item.put = results[i].ok() ? Answer::kYes : program_.answer_for(results[i].error());
    if (item.put == Answer::kNone && item.keys.empty()) item.put = Answer::kRefused;
  }
}

void QueueUser::check_bytes(const TakenItem& taken) {
  const std::string_view bytes = as_text(taken.value());
  const uint64_t value = value_of(bytes);
  world_.trace("client {}: takes item {} as {}", program_.host(), value, taken.key);
  if (!history_.contains(value) || bytes != bytes_of(value, bytes.size()))
    return world_.violate("queue: an item passed its check with the wrong bytes");
  if (&history_[value] != &item_under(taken.key))
    world_.violate("queue: {} had the bytes of another item", taken.key);
}

std::vector<Handout*> QueueUser::handouts_of(const Batch& batch, uint64_t min_step) {
  std::vector<Handout*> handouts;
  for (const TakenItem& taken : batch.items()) {
    if (item_under(taken.key).stale && min_step > 0)
      world_.violate("queue: {} was delivered below min_step", taken.key);
    // It is the latest delivery of that key that no later item of the batch accounts for.
    auto later =
        std::ranges::count(batch.items().subspan(handouts.size() + 1), taken.key, &TakenItem::key);
    const auto delivery =
        std::find_if(delivered_.rbegin(), delivered_.rend(),
                     [&](const Handout* each) { return each->key == taken.key && later-- == 0; });
    LH_CHECK(delivery != delivered_.rend());
    handouts.push_back(*delivery);
    handouts.back()->unread = false;
    handouts.back()->redelivered = taken.redelivered;
  }
  return handouts;
}

void QueueUser::fetch(const Share& share, std::span<Handout* const> handouts) {
  for (size_t i = 0; i < handouts.size(); ++i) {
    const Time asked = world_.now();
    handouts[i]->shared = std::min(handouts[i]->shared, asked);
    const Result<Fetched> fetched = share.share({&i, 1})->fetch();
    if (fetched.ok()) {
      LH_PROBE("sim.share_fetched");
      check_bytes(fetched->items[0]);
      handouts[i]->share_worked = asked;
    } else if (fetched.error().code == Errc::kLeaseInvalid) {
      LH_PROBE("sim.share_ended");
      handouts[i]->share_ended = std::min(handouts[i]->share_ended, world_.now());
    } else {
      program_.answer_for(fetched.error());
    }
  }
}

void QueueUser::take(Duration wait, bool reliable) {
  const size_t count = 1 + world_.below(4);
  const TakeOptions options{.wait = wait,
                            .at_least = world_.percent(20) ? count : 1,
                            .min_step = world_.percent(30) ? kFreshStep : 0,
                            .fetch = reliable || world_.percent(70)};
  delivered_.clear();
  Result<Batch> batch = queue_of(program_).take(count, options);
  if (!batch.ok()) return void(program_.answer_for(batch.error()));
  const std::vector<Handout*> handouts = handouts_of(*batch, options.min_step);
  std::vector<size_t> all;
  std::vector<size_t> wanted;
  for (const TakenItem& taken : batch->items()) {
    if (options.fetch) check_bytes(taken);
    if (reliable || !world_.percent(20)) wanted.push_back(all.size());
    all.push_back(all.size());
  }
  std::optional<Share> share;
  if (!options.fetch) share = *queue_of(program_).share(batch->share(all)->text());
  if (share) fetch(*share, handouts);
  if (!reliable && world_.percent(10)) sleep(world_.up_to(2 * kTiming.ttl));
  const std::vector<Result<bool>> done = share ? share->done(wanted) : batch->done(wanted);
  for (size_t i = 0; i < wanted.size(); ++i) {
    ItemHistory& item = item_under(handouts[wanted[i]]->key);
    if (!done[i].ok()) {
      Time& share_ended = handouts[wanted[i]]->share_ended;
      if (share && done[i].error().code == Errc::kLeaseInvalid)
        share_ended = std::min(share_ended, world_.now());
      else
        program_.answer_for(done[i].error());
      item.done_in_doubt |= in_doubt(finishes_, handouts[wanted[i]]->key);
    } else if (*done[i]) {
      item.dones.push_back(world_.now());
    } else {
      LH_PROBE("sim.done_lost_the_race");
    }
  }
  finishes_.clear();
  if (!reliable && world_.percent(50)) return batch->abandon();
  for (Handout* each : handouts) each->held_until = std::min(each->held_until, world_.now());
  if (!share || wanted.size() == all.size()) return;
  world_.percent(50) ? batch->hand_back() : void(share->hand_back());
  sleep(world_.up_to(300ms));
  fetch(*share, handouts);
}

}  // namespace leasehold::sim
