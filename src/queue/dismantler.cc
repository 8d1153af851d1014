#include "queue/dismantler.h"

#include "base/probe.h"
#include "queue/removal.h"
#include "queue/tickets.h"
#include "replication/chain.h"

namespace leasehold::queue {
namespace {

using cluster::Locked;
using wire::Status;

// Answers a remove once each of the writes that it has led to has had its own answer. They are all
// in one partition, whose lock covers this.
class RemovalAnswer final : public cluster::Outlet {
 public:
  static constexpr uint32_t kClientsOwn = 1;
  static constexpr uint32_t kOtherKey = 2;

  explicit RemovalAnswer(cluster::Waiter remover) : remover_(std::move(remover)) {}

  void await_one_more() { ++awaited_; }
  // Call once all are submitted. It then gives that, whatever has come of the client's own write.
  void close(std::optional<Status> if_all_go) {
    if_all_go_ = if_all_go;
    count_down();
  }

  void reply(uint32_t id, wire::Response response) override {
    if (id == kClientsOwn) {
      own_ = std::move(response);
    } else {
      unsure_ |= !replication::took_effect(response.status);
    }
    count_down();
  }
  bool closed() const override { return remover_.outlet && remover_.outlet->closed(); }

 private:
  void count_down() {
    if (--awaited_ > 0) return;
    if (unsure_) return remover_.reply(Status::kUnsure, own_.version, kUnsettled);
    if_all_go_ ? remover_.reply(*if_all_go_, own_.version) : remover_.reply(std::move(own_));
  }

  const cluster::Waiter remover_;
  int awaited_ = 2;  // The client's own write, and close().
  wire::Response own_;
  std::optional<Status> if_all_go_;
  bool unsure_ = false;
};

// No lookup finds a receipt, so neither does its remove.
class FindsNothing final : public cluster::Outlet {
 public:
  explicit FindsNothing(cluster::Waiter remover) : remover_(std::move(remover)) {}

  void reply(uint32_t /*id*/, wire::Response response) override {
    if (response.status == Status::kOk) response.status = Status::kAbsent;
    remover_.reply(std::move(response));
  }
  bool closed() const override { return remover_.outlet && remover_.outlet->closed(); }

 private:
  const cluster::Waiter remover_;
};

}  // namespace

std::optional<AssemblyName> AssemblyName::of(std::string_view key, PartitionId partition) {
  if (const auto part = wire::PartKey::parse(key); part && part->assembly().partition == partition)
    return AssemblyName{std::string(part->queue), part->assembly()};
  if (const auto item = wire::ItemKey::parse(key);
      item && item->seal && !wire::is_ticket(key) &&
      key == wire::seal_key(item->queue, {partition, item->id}))
    return AssemblyName{std::string(item->queue), {partition, item->id}};
  if (!wire::is_ticket(key)) return std::nullopt;
  const wire::ItemKey ticket = *wire::ItemKey::parse(key);
  return AssemblyName{std::string(wire::root_of(ticket.queue)), {partition, ticket.id}};
}

bool Dismantler::screen(const Locked& at, cluster::Upload& remove) {
  const cluster::Operation& op = remove.op;
  const Key seal(seal_);
  if (at.replica.partition_of(seal.hash) != at.id) return true;  // Groups are off.
  if (op.up_to == wire::kOnlyTheAddition && (op.id & wire::kLoadsBit) != 0) {
    if (const auto part = wire::PartKey::parse(op.key); part && part->addition)
      return screen_taking_back(at, registry_, remove, *part);
  }
  std::optional<store::Room> room = empty_room(at.replica, at.context);
  at.replica.lock(at.context, at.id);
  if (!at.partition.ready || !at.role().is_head() || op.term != at.role().term) return true;

  bool known = false;
  bool growing = false;
  std::vector<std::string> parts;
  registry_.with(item_.queue, [&](Registry::Queue& queue, Time /*now*/) {
    const Assembly* assembly = queue.assemblies.settle(item_.id, pending_in(at));
    if (assembly == nullptr) return;
    known = true;
    growing = !assembly->coming.empty();
    parts = assembly->all_keys();
  });
  const auto not_yet = [&](Status status, const char* why) {
    remove.waiter.reply(status, 0, why);
    return false;
  };
  const store::Object entry = at.find(remove.key());
  if (!entry && at.role().incomplete())
    return not_yet(Status::kUnknown, "no complete copy of the item's partition is up");
  if (has_removal_receipt(at, seal)) return not_yet(Status::kBusy, kUnsettled);
  const bool is_seal = op.key.view() == seal_;
  const bool was_done = op.first_floor != 0 && at.replica.logged(at, op.id) != 0;
  const bool is_coming = growing && at.pending_for(remove.key()) != nullptr;
  if (was_done || (!is_seal && !at.shard.readable(entry) && !is_coming)) return true;
  if (op.up_to != 0 && at.shard.readable(entry) && entry.version() > op.up_to) return true;
  if (growing || at.pending_for(seal) != nullptr) return not_yet(Status::kBusy, kUnsettled);
  if (has_receipt(at, seal)) {
    if (!is_seal) return true;
    if (!parts.empty()) return not_yet(Status::kBusy, kUnsettled);  // They would be sealed again.
    remove.waiter = {std::make_shared<FindsNothing>(std::move(remove.waiter))};
    return true;
  }
  if (!known) return true;
  remove.room = std::move(room);
  dismantle(at, remove, parts);
  return false;
}

// The receipt is the client's own write, so the chain sees to it that this happens once. One that
// finds no room does not stop the rest, since nothing else might make any.
void Dismantler::dismantle(const Locked& at, cluster::Upload& remove,
                           const std::vector<std::string>& parts) {
  const bool found = at.shard.readable(at.find(remove.key()));
  const auto answer = std::make_shared<RemovalAnswer>(std::move(remove.waiter));
  const Key seal(seal_);
  remove.waiter = {answer, RemovalAnswer::kClientsOwn};
  remove.op.kind = cluster::Kind::kPut;
  remove.op.retention = {.keep = true, .reads = wire::kReadsOfRemoval};
  remove.op.up_to = 0;
  remove.op.key = seal.text;
  remove.hash = seal.hash;
  registry_.with(item_.queue,
                 [&](Registry::Queue& queue, Time /*now*/) { queue.note_expiring(item_.id); });
  const Version before = at.state().last_version;
  replication::submit(at, std::move(remove));
  if (at.state().last_version == before) return answer->close(std::nullopt);  // It was not let in.

  LH_PROBE("queue.item_dismantled");
  registry_.with(item_.queue, [&](Registry::Queue& queue, Time /*now*/) {
    queue.assemblies.note_removed(item_.id);
  });
  const auto remove_key = [&](std::string_view key) {
    answer->await_one_more();
    submit(at, own_request(at, key), {}, {answer, RemovalAnswer::kOtherKey});
  };
  std::ranges::for_each(parts, remove_key);
  const auto is_left = [&](const std::string& key) { return at.shard.readable(at.find(Key(key))); };
  const bool is_noted = at.pending_for(seal) != nullptr || has_removal_receipt(at, seal);
  if (!is_noted || std::ranges::none_of(parts, is_left)) remove_key(seal_);
  answer->close(found ? Status::kOk : Status::kAbsent);
}

}  // namespace leasehold::queue
