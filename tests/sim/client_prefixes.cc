// Removing a prefix, one partition after another.
#include "base/probe.h"
#include "client.h"
#include "client/prefix_walk.h"
#include "wire/prefix_mark.h"

namespace leasehold::sim {

using Answer = Call::Answer;
using client::PrefixWalk;

// Its removes are calls of their own. What it adds, once it is done with a partition, is that each
// key there was missing at some instant since it began.
Task<> Client::remove_prefix(std::string prefix) {
  const Time began = world_.now();
  std::map<std::string, Call*> misses;
  for (const auto& [key, history] : fleet_.history.keys) {
    if (key.starts_with(prefix)) misses[key] = &begin(key, Call::Kind::kGet);
  }
  const size_t first = world_.below(kPartitions);
  for (size_t i = 0; i < kPartitions; ++i) {
    const auto id = static_cast<PartitionId>((first + i) % kPartitions);
    const bool cleared = co_await clear(id, prefix, began);
    if (!cleared) break;
    for (const auto& [key, miss] : misses) {
      if (Key(key).partition() == id) end(key, *miss, Answer::kNo);
    }
  }
  co_return {};
}

Task<bool> Client::clear(PartitionId id, const std::string& prefix, Time began) {
  PrefixWalk walk{id};
  bool partial = false;
  for (int pauses = 0; walk.step != PrefixWalk::Step::kDone;) {
    if (world_.now() >= began + timeout_) co_return false;
    if (walk.step == PrefixWalk::Step::kMark) {
      const std::string key = wire::PrefixMark::of(prefix, walk.mark_term).keys_in({id})[id];
      if (partial) remove_unseen(id, prefix, began);
      const bool marked = co_await write_mark(key);
      walk.tried_mark(marked);
      if (!marked) co_await pause(pauses);
    }
    const wire::List request{id, walk.from, prefix};
    const std::optional<wire::Survey> page = co_await ask_chain(request);
    if (!page) {
      co_await pause(pauses);
      continue;
    }
    const std::set<std::string> keys(page->unsettled.begin(), page->unsettled.end());
    for (const std::string& key : keys) {
      const Call call = co_await remove(key);
      if (call.answer != Answer::kYes && call.answer != Answer::kNo) co_return false;
    }
    partial = page->partial;
    walk.advance(*page);
  }
  co_return true;
}

// A mark above a layer removes keys that no listing could show, and gets no answer for them.
void Client::remove_unseen(PartitionId id, const std::string& prefix, Time began) {
  LH_PROBE("sim.prefix_marked_above_a_layer");
  for (auto& [key, history] : fleet_.history.keys) {
    if (key.starts_with(prefix) && Key(key).partition() == id)
      begin(key, Call::Kind::kRemove).began = began;
  }
}

// All the keys that it finds are in `unsettled`.
Task<std::optional<wire::Survey>> Client::ask_chain(wire::List request) {
  if (caller_.map().epoch == 0) co_return std::nullopt;
  const leasehold::Partition& partition = caller_.map().partitions[request.partition];
  if (partition.chain.empty()) co_return std::nullopt;
  wire::Survey all{.listing = {.next = kEndPosition}, .term = partition.term};
  std::vector<size_t> nodes;
  for (const Copy& copy : partition.chain) nodes.push_back(caller_.node_of(copy));
  for (const size_t node : nodes) {
    const Reply reply = co_await caller_.ask(node, request, 1s);
    wire::Survey one;
    if (!reply.ok() || !wire::decode(reply.body, one) || one.term != all.term)
      co_return std::nullopt;
    all.holders_outside |= one.holders_outside;
    all.partial |= one.partial;
    all.listing.next = std::min(all.listing.next, one.listing.next);
    all.unsettled.insert(all.unsettled.end(), one.unsettled.begin(), one.unsettled.end());
    for (const wire::Listed& object : one.listing.objects) all.unsettled.push_back(object.key);
  }
  co_return all;
}

// A mark has no history.
Task<bool> Client::write_mark(const std::string& key) {
  Call call{.kind = Call::Kind::kRemove, .began = world_.now(), .value = next_write_id()};
  const wire::Put mark{.id = call.value};
  co_await write(call, key, mark, {}, 0s);
  if (call.answer == Answer::kNo) LH_PROBE("sim.prefix_marked");
  co_return call.answer == Answer::kNo;
}

}  // namespace leasehold::sim
