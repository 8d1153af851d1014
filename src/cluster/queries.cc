#include "cluster/queries.h"

#include "base/probe.h"

namespace leasehold::cluster {
namespace {

using store::Object;
using wire::Hint;

constexpr size_t kAuditPerTick = 128;  // Entries, and a few for each partition.
constexpr size_t kPartitionCost = 4;
constexpr size_t kShedPage = 128;

void tell_others(const Locked& at, const Hint& hint) {
  for (const auto& peer : at.partition.role.others) send_hint_to(at, peer, hint);
}

bool awaits_reads(const Locked& at, Object entry) {
  return at.shard.readable(entry) && entry.counted() && !entry.has(store::kKeep) &&
         entry.terms().granted < int64_t{entry.terms().reads};
}

// Every copy in sync has had a `reads` object that another has published, and evicts it only once
// all its leases have ended.
bool is_spent(const Locked& at, const Key& key, Version version) {
  const Object entry = at.shard.find(key);
  return !at.shard.readable(entry) ||
         (entry.version() == version && store::is_queue(entry.place()));
}

bool is_settled(const Locked& at, const Key& key) {
  return at.answers_reads() && !at.partition.role.incomplete() &&
         at.partition.pending_for(key) == nullptr;
}

}  // namespace

void send_hint_to(const Locked& at, const std::shared_ptr<Peer>& peer, const Hint& hint,
                  Traffic traffic) {
  if (peer->retired) return;
  thread_local std::string frame;
  frame.clear();
  wire::append_request(frame, 0, hint);
  at.context.links.send(peer, traffic, frame);
}

void Queries::audit(Context& context) {
  const Time now = replica_.clock().now();
  if (partition_ == kPartitions) {
    if (std::chrono::abs(now - round_began_) < replica_.store().options().timing.span()) return;
    partition_ = 0;
    round_began_ = now;
  }
  for (size_t cost = 0; cost < kAuditPerTick && partition_ < kPartitions; cost += kPartitionCost) {
    cost += audit_page(replica_.lock(context, partition_));
    if (cursor_ != kEndPosition) continue;
    cursor_ = 0;
    ++partition_;
  }
}

size_t Queries::audit_page(const Locked& at) {
  const Version newest = replica_.store().state().partitions[at.id].last_version;
  if (cursor_ == 0) old_up_to_ = std::exchange(at.partition.audited, newest);
  std::vector<Object> entries;
  const bool shared = !at.partition.role.others.empty();
  cursor_ = shared ? at.shard.scan(at.id, cursor_, kAuditPerTick, entries) : kEndPosition;
  for (const Object entry : entries) {
    if (entry.version() <= old_up_to_ && entry.place() == store::Place::kKept &&
        awaits_reads(at, entry) && is_settled(at, Key(entry.key())))
      tell_others(at, {entry.key(), entry.version(), Hint::kStillKept});
  }
  return entries.size();
}

void Queries::ask_for(const Locked& at, const Key& key) {
  const Role& role = at.partition.role;
  if (role.restorer && role.merging == 0)
    send_hint_to(at, role.restorer, {key.text, 0, Hint::kWanted});
}

size_t Queries::shed(const Locked& at) {
  Partition& partition = at.partition;
  std::vector<Object> entries;
  partition.shed_cursor =
      at.shard.scan(at.id, partition.shed_cursor, kShedPage, entries) % kEndPosition;
  for (const Object entry : entries) {
    if (entry.state() != store::State::kLive && partition.pending_for(Key(entry.key())) == nullptr)
      send_hint_to(at, partition.role.restorer, {entry.key(), partition.role.term, Hint::kForget});
  }
  return entries.size();
}

// A term fixes who the holders are. Until the layers have gone, the key is then unknown.
void Queries::forget(const Locked& at, const Key& key, const Hint& hint) {
  const Role& role = at.partition.role;
  const bool holder = hint.change == Hint::kForget;
  if (hint.version != role.term || !role.sheds || !at.partition.ready ||
      holder == role.onward.empty() || at.partition.pending_for(key) != nullptr)
    return;
  if (const Object entry = at.shard.find(key);
      entry && (holder || entry.state() != store::State::kLive)) {
    if (!holder) LH_PROBE("queries.tombstone_shed");
    at.shard.erase(entry);
  }
  for (const auto& peer : role.onward)
    send_hint_to(at, peer,
                 {key.text, role.term, role.last_holder ? Hint::kForgotten : Hint::kForget});
}

void Queries::take(const Locked& at, const Key& key, const Hint& hint) {
  if (hint.change == Hint::kForget || hint.change == Hint::kForgotten) return forget(at, key, hint);
  const Role& role = at.partition.role;
  const Object entry = at.shard.find(key);
  if (hint.change == Hint::kStillKept && is_settled(at, key) && is_spent(at, key, hint.version)) {
    tell_others(at, {key.text, hint.version, Hint::kSpent});
  } else if (hint.change == Hint::kSpent && is_settled(at, key) && awaits_reads(at, entry) &&
             entry.version() == hint.version) {
    LH_PROBE("queries.lost_hint_made_up");
    at.shard.note_remote_lease(entry,
                               static_cast<int>(entry.terms().reads) - entry.terms().granted);
  } else if (hint.change == Hint::kWanted && role.repairs == wire::Origin::kRestore && entry &&
             at.partition.pending_for(key) == nullptr) {
    LH_PROBE("queries.restored_on_demand");
    ++at.partition.repair.outstanding;
    chain_.submit(at, {.write = {.origin = wire::Origin::kRestore,
                                 .term = role.term,
                                 .key = std::string(key.text)},
                       .hash = key.hash,
                       .local = true});
  }
}

}  // namespace leasehold::cluster
