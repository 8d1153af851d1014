// Calls in general, and writes. The rest are in client_reads.cc and client_prefixes.cc.
#include "client.h"

#include "base/probe.h"

namespace leasehold::sim {

using Answer = Call::Answer;
using wire::Status;

Call& Client::begin(const std::string& key, Call::Kind kind) {
  return fleet_.history.keys[key].calls.emplace_back(Call{.kind = kind, .began = world_.now()});
}

Call Client::end(const std::string& key, Call& call, Answer answer) {
  call.answer = answer;
  if (answer != Answer::kNone) call.ended = world_.now();
  if (world_.tracing()) world_.trace("client {}: {} {}", host_, key, call.text());
  return call;
}

Task<> Client::pause(int& pauses) {
  co_await Sleep(world_,
                 world_.up_to(std::min<Duration>(4ms * (1 << std::min(pauses++, 8)), 300ms)));
  if (caller_.behind() || pauses % 2 == 0 || caller_.map().epoch == 0) co_await caller_.refresh();
  co_return {};
}

const leasehold::Partition* Client::partition_of_key(const std::string& key) const {
  if (caller_.map().epoch == 0) return nullptr;
  const leasehold::Partition& partition = caller_.map().partitions[partition_of(hash_key(key))];
  return partition.chain.empty() ? nullptr : &partition;
}

Task<Call> Client::put(std::string key, Put put) {
  Call& call = begin(key, Call::Kind::kPut);
  call.value = next_write_id();
  call.retention = put.retention;
  call.if_absent = put.if_absent;
  std::string value = bytes_of(call.value, put.size);
  Chunker chunker;
  chunker.add(as_bytes(value));
  return write(
      call, std::move(key),
      {.id = call.value, .size = put.size, .retention = put.retention, .if_absent = put.if_absent},
      value + wire::encode(chunker.digest()), put.wait);
}

Task<Call> Client::remove(std::string key) {
  Call& call = begin(key, Call::Kind::kRemove);
  call.value = next_write_id();
  return write(call, std::move(key), {.id = call.value}, "", 0s);
}

Task<Call> Client::write(Call& call, std::string key, wire::Put write, std::string value,
                         Duration wait) {
  write.key = key;
  Version least_floor = 0;
  if (fleet_.setting.large_puts && write.size % 2 == 1) co_await reserve(write, call.began + wait);
  for (int pauses = 0; world_.now() < call.began + wait + timeout_;) {
    const Reply reply = co_await attempt(write, least_floor, value);
    const Status status = reply.status.value_or(reply.sent ? Status::kUnsure : Status::kBusy);
    if (status == Status::kOk && call.kind == Call::Kind::kPut)
      call.version = reply.outcome().version;
    if (status == Status::kOk) co_return end(key, call, Answer::kYes);
    if (status == Status::kAbsent || status == Status::kExists)
      co_return end(key, call, Answer::kNo);
    if (status == Status::kTooOld) co_return end(key, call, Answer::kNone);
    if (status == Status::kInvalid) world_.violate("a sound write was called invalid");
    if (status == Status::kUnsure && write.first_floor == 0) write.first_floor = write.floor;
    if (status == Status::kStale && std::exchange(least_floor, reply.outcome().version) == 0)
      continue;
    if (status == Status::kFull || status == Status::kCopyFull) {
      write.first_floor = 0;
      call.found_full = true;
      if (world_.now() >= call.began + wait) co_return end(key, call, Answer::kRefused);
      co_await reserve(write, call.began + wait);
    }
    co_await pause(pauses);
  }
  co_return end(key, call, write.first_floor == 0 ? Answer::kRefused : Answer::kNone);
}

Task<Reply> Client::attempt(wire::Put& write, Version& least_floor, const std::string& value) {
  Reply reply;
  const leasehold::Partition* partition = partition_of_key(std::string(write.key));
  if (partition == nullptr) co_return reply;
  if (std::exchange(write.term, partition->term) != partition->term) least_floor = 0;
  const size_t head = caller_.node_of(partition->chain[0]);
  std::optional<uint64_t>& ticks = caller_.ticks(head);
  if (!ticks) {
    const wire::Ping ping;
    const Reply pong = co_await caller_.ask(head, ping, 500ms);
    if (!pong.ok()) co_return reply;
    ticks = pong.outcome().ticks;
  }
  write.floor = std::max(first_version(write.term) + *ticks, least_floor);
  const auto patience =
      world_.one_of<Duration>({fleet_.setting.latency * 4, 500ms, 3s, 3s, 3s, 3s});
  const wire::Remove remove{write.term, write.id, write.floor, write.first_floor, write.key};
  if (value.empty()) {
    reply = co_await caller_.ask(head, remove, patience);
  } else {
    reply = co_await caller_.ask(head, write, patience, value);
  }
  if (reply.status) ticks = reply.outcome().ticks;
  world_.trace("client {}: write {} of {} at node {}, floors {:x} {:x}, has status {}", host_,
               write.id, write.key, head, write.first_floor, write.floor,
               reply.status ? static_cast<int>(*reply.status) : -1);
  co_return reply;
}

// What it reserves and does not use is left for the node to take back.
Task<> Client::reserve(const wire::Put& write, Time until) {
  std::set<size_t> nodes;
  if (const leasehold::Partition* partition = partition_of_key(std::string(write.key))) {
    for (const Copy& copy : partition->chain) nodes.insert(caller_.node_of(copy));
  }
  for (const size_t node : nodes) {
    const wire::Reserve request{write.id, write.size, std::max<Duration>(until - world_.now(), 0s)};
    const Reply reply = co_await caller_.ask(node, request, request.wait + 500ms);
    if (!reply.ok()) break;
  }
  co_return {};
}

}  // namespace leasehold::sim
