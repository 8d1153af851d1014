#include "queue_client.h"

#include "base/probe.h"
#include "fetch/transfer.h"

namespace leasehold::sim {
namespace {

using Answer = Call::Answer;
using wire::Status;

constexpr Duration kTimeout = 5s;
constexpr uint64_t kFreshStep = 1;

Status status_of(const Reply& reply) {
  return reply.status.value_or(reply.sent ? Status::kUnsure : Status::kBusy);
}

// Through the production reader's check.
std::optional<std::string> read(const wire::Grant& grant, const Server& server) {
  std::string bytes(grant.size, '\0');
  fetch::Transfer transfer;
  transfer.add(grant, 0, std::as_writable_bytes(std::span(bytes)));
  transfer.copy(server.segment->reader(), server.incarnation, false);
  return transfer.verdict(0) == fetch::Verdict::kGood ? std::optional(bytes) : std::nullopt;
}

}  // namespace

Task<> QueueClient::pause() {
  co_await Sleep(world_, world_.up_to(100ms));
  co_await caller_.refresh();
  co_return {};
}

std::optional<size_t> QueueClient::head_of(PartitionId partition) const {
  if (caller_.map().epoch == 0 || caller_.map().partitions[partition].chain.empty()) return {};
  return caller_.node_of(caller_.map().partitions[partition].chain[0]);
}

// It asks for the head's ticks each time, so only a retry's fence makes it stale.
template <typename Write>
Task<Reply> QueueClient::attempt(Write& write, const std::string& value) {
  const PartitionId partition = caller_.map().partition_of(hash_key(write.key));
  const std::optional<size_t> head = head_of(partition);
  Reply reply;
  if (!head) co_return reply;
  write.term = caller_.map().partitions[partition].term;
  const wire::Ping ping;
  const Reply pong = co_await caller_.ask(*head, ping, 500ms);
  if (!pong.ok()) co_return reply;
  write.floor = first_version(write.term) + pong.outcome().ticks;
  const auto patience = world_.one_of<Duration>({fleet_.setting.latency * 3, 200ms, 200ms, 3s});
  reply = co_await caller_.ask(*head, write, patience, value);
  if (reply.status == Status::kStale) {
    write.floor = reply.outcome().version;
    reply = co_await caller_.ask(*head, write, patience, value);
  }
  world_.trace("client {}: write of {} at node {} has status {}", host_, write.key, *head,
               static_cast<int>(status_of(reply)));
  co_return reply;
}

Task<> QueueClient::put(size_t size, bool stale) {
  const uint64_t number = next_id();
  ItemHistory& item = history_[number] = {.put = Answer::kRefused, .stale = stale};
  std::string value = bytes_of(number, size);
  Chunker chunker;
  chunker.add(as_bytes(value));
  value += wire::encode(chunker.digest());
  std::string doubted;  // Its key, once it may have been stored.
  for (const Time until = world_.now() + kTimeout; world_.now() < until;) {
    auto partition = static_cast<PartitionId>(world_.below(kPartitions));
    const Hashing hashing = caller_.map().hashing;
    std::string key =
        wire::ItemKey{kQueue, stale ? 0 : kFreshStep, next_id()}.in(partition, hashing);
    if (!doubted.empty()) {
      const bool stands_by = !fleet_.setting.lone && world_.percent(80);
      key = stands_by ? wire::standby_key(doubted, partition, hashing) : doubted;
    }
    partition = caller_.map().partition_of(hash_key(key));  // Here, tags do not decide it.
    wire::Put write{
        .id = next_id(), .key = key, .size = size, .retention = {.keep = true}, .if_absent = true};
    fleet_.history.keys[key];
    const Reply reply = co_await attempt(write, value);
    const Status status = status_of(reply);
    world_.trace("client {}: item {} is {}", host_, number, key);
    if (status == Status::kOk || status == Status::kExists || status == Status::kUnsure) {
      item.keys.insert(key);
      item.put = status == Status::kUnsure ? Answer::kNone : Answer::kYes;
    }
    if (status == Status::kOk && doubted.empty() && !world_.percent(5)) {
      const wire::Confirm confirm{kQueue, 0, {{partition, reply.outcome().version}}};
      if (const auto head = head_of(partition)) co_await caller_.ask(*head, confirm, 200ms);
    }
    if (item.put == Answer::kYes) break;
    if (status == Status::kUnsure && doubted.empty()) doubted = key;
    co_await pause();
  }
  co_return {};
}

Task<std::vector<wire::Lead>> QueueClient::ask(size_t node, wire::Take take,
                                               std::vector<Leased>& leased) {
  take.claim = next_id();
  const Time asked = world_.now();
  const Reply reply = co_await caller_.ask(node, take, take.wait + 500ms);
  wire::Delivery delivery;
  if (!reply.status && reply.sent && world_.percent(50)) {
    const wire::Hold abandon{.queue = kQueue, .abandoned = take.claim};
    co_await caller_.ask(node, abandon, 500ms);
  }
  if (!reply.ok()) co_return delivery.leads;
  const std::string body = reply.outcome().message;
  LH_CHECK(wire::decode(body, delivery));
  for (const wire::Delivered& each : delivery.items) {
    const std::optional<std::string> bytes = read(each.grant, reply.server);
    if (!bytes) continue;
    uint64_t number = 0;
    wire::Decoder{*bytes}(number);
    if (!history_.contains(number) || *bytes != bytes_of(number, bytes->size()))
      world_.violate("queue: an item passed its check with the wrong bytes");
    if (history_[number].stale && take.min_step > 0)
      world_.violate("queue: item {} was delivered below min_step", number);
    world_.trace("client {}: takes item {} from node {}", host_, number, node);
    Handout& handout =
        history_[number].handouts.emplace_back(Handout{each.key,
                                                       asked,
                                                       world_.now(),
                                                       asked + delivery.ttl,
                                                       {reply.server.incarnation, reply.epoch},
                                                       each.redelivered});
    leased.push_back({number,
                      each.key,
                      {{each.partition, each.grant.version}, take.claim, 0s, each.deliveries},
                      &handout});
  }
  co_return delivery.leads;
}

Task<> QueueClient::take(size_t node, Duration wait, bool reliable) {
  if (caller_.behind() || caller_.map().epoch == 0) co_await caller_.refresh();
  wire::Take take{.queue = kQueue,
                  .taker = next_id(),
                  .count = 1 + static_cast<uint32_t>(world_.below(4)),
                  .min_step = world_.percent(30) ? kFreshStep : 0,
                  .max_deliveries = 1000,
                  .wait = wait};
  std::vector<Leased> leased;
  const std::vector<wire::Lead> leads = co_await ask(node, take, leased);
  take.via = wire::Take::Via::kLead;
  take.home = fleet_.machines[node].segment->header().node_id;
  take.wait = 0s;
  for (const wire::Lead& lead : leads) {
    const std::optional<uint16_t> member = caller_.map().find(lead.node);
    if (!member) continue;
    LH_PROBE("sim.lead_followed");
    const Copy copy{*member};
    co_await ask(caller_.node_of(copy), take, leased);
  }
  for (const Leased& each : leased) {
    if (!reliable && world_.percent(10)) continue;
    if (!reliable && world_.percent(10)) co_await hold(each, wire::kMaxDuration);
    if (!reliable && world_.percent(10)) co_await Sleep(world_, world_.up_to(2 * kTiming.ttl));
    if (!reliable && world_.percent(10)) {
      co_await hold(each, 0s);
    } else {
      co_await finish(each);
    }
  }
  co_return {};
}

Task<> QueueClient::hold(Leased leased, Duration time) {
  if (time == 0s) leased.handout->held_until = std::min(leased.handout->held_until, world_.now());
  leased.lease.time = time;
  const wire::Hold request{kQueue, {leased.lease}};
  if (const auto head = head_of(leased.lease.item.partition))
    co_await caller_.ask(*head, request, 200ms);
  co_return {};
}

Task<> QueueClient::finish(Leased leased) {
  ItemHistory& item = history_[leased.value];
  wire::Finish write{.id = next_id(), .key = leased.key};
  const std::string no_value;
  for (const Time until = world_.now() + kTimeout; world_.now() < until;) {
    const Reply reply = co_await attempt(write, no_value);
    const Status status = status_of(reply);
    if (status == Status::kOk) item.dones.push_back(world_.now());
    if (status == Status::kAbsent || status == Status::kExists) LH_PROBE("sim.done_lost_the_race");
    if (status == Status::kOk || status == Status::kAbsent || status == Status::kExists)
      co_return {};
    if (status == Status::kFull || status == Status::kCopyFull) write.first_floor = 0;
    if (write.first_floor == 0 && (status == Status::kUnsure || status == Status::kTooOld))
      write.first_floor = write.floor;
    if (status == Status::kTooOld) break;
    co_await pause();
  }
  item.done_in_doubt |= write.first_floor != 0;
  co_return {};
}

}  // namespace leasehold::sim
