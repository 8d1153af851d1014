#include "cluster/reads.h"

#include <bit>

#include "base/probe.h"
#include "cluster/room_queue.h"

namespace leasehold::cluster {
namespace {

using store::kShards;
using store::Object;
using wire::Status;

constexpr size_t kListPage = 256;
constexpr size_t kMaxWatchers = 32768;  // For each shard.
constexpr Duration kLongestWatch = 10s;
// A hot object is hinted again when it has been idle, and otherwise for one grant in so many.
constexpr uint32_t kIdleQueueTime = store::queue_time(100ms);
constexpr uint64_t kHintEvery = 64;

bool worth_a_hint(const Locked& at, Object object, uint32_t grants = 1) {
  if (at.partition.role.others.empty() || object.has(store::kMirror)) return false;
  const bool queued = store::is_queue(object.place());
  return object.counted() || object.slot().heat < store::kMaxHeat ||
         (queued && store::queue_time(at.shard.now()) - object.slot().queued > kIdleQueueTime) ||
         -at.shard.counters()[store::kGrants] % kHintEvery < grants;
}

void add_page(const Locked& at, const wire::List& request, wire::Survey& survey) {
  const Role& role = at.partition.role;
  std::vector<Object> entries;
  survey.listing.next = at.shard.scan(at.id, request.from, kListPage, entries);
  for (const Object entry : entries) {
    if (!at.shard.readable(entry) || !entry.key().starts_with(request.prefix) ||
        role.voids(entry.version()))
      continue;
    if (role.unchecked && entry.version() < first_version(role.since)) {
      survey.unsettled.emplace_back(entry.key());
      continue;
    }
    survey.listing.objects.push_back(
        {std::string(entry.key()), entry.size(), entry.version(), entry.has(store::kKeep),
         entry.counted() ? entry.terms().reads - entry.terms().verified : 0});
  }
  for (const Pending& pending : at.partition.pending) {
    const uint32_t position = position_of(pending.hash);
    if (pending.hold != Hold::kNothing && position >= request.from &&
        position < survey.listing.next && pending.write.key.starts_with(request.prefix))
      survey.unsettled.push_back(pending.write.key);
  }
}

}  // namespace

void describe_for_reader(const store::Shard& shard, Object object, wire::Grant& grant) {
  grant.version = object.version();
  grant.size = object.size();
  grant.stamp_offset = shard.table().stamp_offset(object.id());
  grant.stamp = object.slot().stamp.load(std::memory_order_relaxed);
  grant.counted = object.counted();
  grant.checksums.assign(object.checksums().begin(), object.checksums().end());
  for (const store::PackedExtent& extent : object.extents()) {
    grant.extents.push_back(extent.unpack(shard.table().arena_offset()));
  }
  if (!grant.extents.empty())
    grant.extents.back().length -= store::footprint(grant.size) - grant.size;
}

Status Reads::find(const Locked& at, const Key& key, Object& object) {
  if (!at.answers_reads()) return Status::kWrongNode;
  const Pending* pending = at.partition.pending_for(key);
  if (pending != nullptr && pending->blocks_reads()) return Status::kBusy;
  object = at.find(key);
  if (at.shard.readable(object)) {
    if (!at.in_doubt(object)) return Status::kOk;
    LH_PROBE("reads.value_in_doubt");
    chain_.confirm(at, key);
    return Status::kBusy;
  }
  // A value whose ttl has ended here may be on its way to a copy that would then serve it.
  if (pending != nullptr) return Status::kBusy;
  if (!object && at.partition.role.incomplete()) {
    Queries::ask_for(at, key);
    return Status::kUnknown;
  }
  return chain_.may_miss(at, key) ? Status::kAbsent : Status::kBusy;
}

Status Reads::lookup(Context& context, const wire::Lookup& request, uint64_t hash,
                     const std::weak_ptr<Outlet>& asker, wire::Grant& grant) {
  const bool mirror = request.mirror != 0;
  const std::string joined = mirror ? mirror_key(request.key, request.mirror) : "";
  const Key key = mirror ? Key(joined) : Key(request.key, hash);
  const Locked at = replica_.lock(context, key.partition());
  Object object;
  const Status status = mirror ? mirrors.find(at, key, asker, object) : find(at, key, object);
  if (status == Status::kAbsent && !mirror) ++at.shard.counters()[store::kMisses];
  if (status != Status::kOk) return status;

  grant.token = token_for(at.shard, object, grant_on(at, key, object, 1));
  grant.ttl = replica_.store().options().timing.ttl;
  describe_for_reader(at.shard, object, grant);
  return Status::kOk;
}

// A hint tells of one lease, so those that must all be told of are granted one by one.
void Reads::grant_more(Context& context, const Key& key, const wire::TokenBytes& granted,
                       uint32_t count) {
  const Locked at = replica_.lock(context, key.partition());
  const Object object = at.shard.table().at(std::bit_cast<lease::Token>(granted).slot / kShards);
  for (; count > 0 && (object.counted() || object.slot().heat < store::kMaxHeat); --count)
    grant_on(at, key, object, 1);
  if (count > 0) grant_on(at, key, object, count);
}

uint64_t Reads::grant_on(const Locked& at, const Key& key, Object object, uint32_t count) {
  const bool hinted = worth_a_hint(at, object, count);
  const uint64_t sequence = at.shard.grant(object, count);
  if (hinted) send_hint(at, key, object, 1);
  return sequence;
}

wire::TokenBytes Reads::token_for(const store::Shard& shard, Object object,
                                  uint64_t sequence) const {
  const lease::Token token{.incarnation = replica_.self().incarnation,
                           .slot = object.id() * kShards + shard.number(),
                           .generation = object.slot().stamp.load(std::memory_order_relaxed),
                           .sequence = sequence};
  return std::bit_cast<wire::TokenBytes>(token);
}

void Reads::sign(wire::TokenBytes& bytes) const {
  auto token = std::bit_cast<lease::Token>(bytes);
  signer_.sign(token);
  bytes = std::bit_cast<wire::TokenBytes>(token);
}

std::optional<lease::Token> Reads::open(const wire::TokenBytes& bytes) {
  const auto token = std::bit_cast<lease::Token>(bytes);
  if (signer_.genuine(token)) return token;
  ++(token.incarnation == replica_.self().incarnation ? damaged_tokens_ : foreign_tokens_);
  return std::nullopt;
}

bool Reads::release(Context& context, std::span<const lease::Token> tokens,
                    std::span<const bool> verified) {
  store::Shard& shard = context.guard.lock(tokens[0].slot % kShards);
  const Object object = shard.holder_of(tokens[0].slot / kShards, tokens[0].generation);
  if (object && !object.counted()) return shard.release_all(object, tokens);
  bool last = false;
  for (size_t i = 0; i < tokens.size(); ++i)
    last |= release_counted(context, tokens[i], verified[i]);
  return last;
}

// The object has `reads`, or is gone.
bool Reads::release_counted(Context& context, const lease::Token& token, bool verified) {
  store::Shard& shard = context.guard.lock(token.slot % kShards);
  const Object object = shard.holder_of(token.slot / kShards, token.generation);
  if (!object) {
    ++shard.counters()[store::kStaleReleases];
    return false;
  }
  // A read counts even if this node has left the partition since, and the release frees its copy.
  const std::string counted(object.key());
  const Version version = object.version();
  const bool stays = shard.readable(object);
  if (shard.release(object, token.sequence, verified) != lease::Released::kCounted) return false;
  const bool last = !object.slot().lease.held(shard.now());
  const Key key(counted);
  const Locked at = replica_.lock(context, key.partition());
  if (verified) {
    chain_.count(at, key, version, token.check);
  } else if (stays) {
    send_hint(at, key, object, -1);
  }
  return last;
}

Status Reads::renew(Context& context, wire::TokenBytes& token) {
  const std::optional<lease::Token> old = open(token);
  if (!old) return Status::kLeaseInvalid;
  store::Shard& shard = context.guard.lock(old->slot % kShards);
  const Object object = shard.holder_of(old->slot / kShards, old->generation);
  const std::optional<uint64_t> sequence =
      object ? shard.renew(object, old->sequence) : std::nullopt;
  if (!sequence) return Status::kLeaseInvalid;
  token = token_for(shard, object, *sequence);
  sign(token);
  const Key key(object.key());
  const Locked at = replica_.lock(context, key.partition());
  if (worth_a_hint(at, object)) send_hint(at, key, object, 1);
  return Status::kOk;
}

Status Reads::contains(Context& context, std::string_view key) {
  const Key hashed(key);
  Object object;
  return find(replica_.lock(context, hashed.partition()), hashed, object);
}

Version Reads::absent_up_to(Context& context, std::string_view key) {
  if (replica_.alone()) return 0;
  const Locked at = replica_.lock(context, Key(key).partition());
  return std::max(replica_.store().state().partitions[at.id].last_version,
                  first_version(at.partition.role.term));
}

Status Reads::concede(Context& context, const wire::Concede& request) {
  const Key key(request.key);
  const Locked at = replica_.lock(context, key.partition());
  const Role& role = at.partition.role;
  if (!role.in_chain || role.term != request.term) return Status::kWrongNode;
  // In an earlier term, the head may have seen no need to record the miss.
  if (role.records_misses && request.up_to < first_version(role.term)) return Status::kBusy;
  if (!at.partition.ready)
    return role.returned() || role.records_misses ? Status::kBusy : Status::kAbsent;
  if (at.partition.pending_for(key) != nullptr) return Status::kBusy;
  const Object entry = at.shard.find(key);
  if (!at.shard.readable(entry)) return chain_.may_miss(at, key) ? Status::kAbsent : Status::kBusy;
  if (role.unchecked && entry.version() < first_version(role.since))
    return at.shard.remove(key, entry.version(), 0) ? Status::kAbsent : Status::kBusy;
  const bool awaits_reads = entry.counted() && entry.terms().granted < int64_t{entry.terms().reads};
  // A copy that is leaving will soon be gone or in sync, so the client can wait for that.
  if (!role.joining || entry.version() > request.up_to || entry.has(store::kKeep) || awaits_reads)
    return Status::kBusy;
  LH_PROBE("reads.conceded");
  at.shard.report_eviction(key.text, entry.version());
  return at.shard.remove(key, entry.version(), 0) ? Status::kAbsent : Status::kBusy;
}

void Reads::watch(Context& context, const wire::Watch& request, Waiter waiter) {
  const bool mirror = request.mirror != 0;
  const std::string joined = mirror ? mirror_key(request.key, request.mirror) : "";
  const Key key(mirror ? joined : request.key);
  const Locked at = replica_.lock(context, key.partition());
  if (!mirror && !(at.partition.ready && at.partition.role.in_chain))
    return waiter.reply(Status::kWrongNode);
  if (mirror ? !mirrors.claimed(at, key) : at.shard.readable(at.shard.find(key))) {
    return waiter.reply(Status::kOk);
  }
  if (at.extras.watchers.size() >= kMaxWatchers) return waiter.reply(Status::kBusy);
  at.extras.watchers.add(key.hash, std::move(waiter),
                         at.shard.now() + std::clamp<Duration>(request.wait, 0s, kLongestWatch));
}

// A key with a write in flight is listed as this copy last published it.
Status Reads::list(Context& context, const wire::List& request, wire::Survey& survey) {
  if (request.partition >= kPartitions) return Status::kInvalid;
  const Locked at = replica_.lock(context, request.partition);
  const Role& role = at.partition.role;
  if (!role.in_chain || !at.fresh()) return Status::kWrongNode;
  if (role.incomplete()) return Status::kUnknown;
  survey = {
      .listing = {.next = kEndPosition}, .term = role.term, .holders_outside = role.records_misses};
  // What a new joiner is still erasing will never be served.
  if (!at.partition.ready) return role.returned() ? Status::kBusy : Status::kOk;
  add_page(at, request, survey);
  context.guard.unlock();
  return Status::kOk;
}

void Reads::send_hint(const Locked& at, const Key& key, Object object, int8_t change) {
  const Role& role = at.partition.role;
  wire::Hint hint{key.text, object.version(), change};
  for (size_t i = 0; i < role.others.size(); ++i) {
    if (i >= role.filled_others && change > 0 && object.counted())
      hint.at_most = object.terms().granted;
    // Without `reads`, a hint only orders eviction.
    send_hint_to(at, role.others[i], hint, object.counted() ? Traffic::kHint : Traffic::kIdleHint);
  }
}

void Reads::take_hint(Context& context, const wire::Hint& hint) {
  const Key key(hint.key);
  const Locked at = replica_.lock(context, key.partition());
  if (hint.change > 1) return queries.take(at, key, hint);
  // The last copy serves a value before the others have published it.
  const Pending* pending = at.partition.pending_for(key);
  const bool staged = pending != nullptr && pending->hold == Hold::kStaged &&
                      pending->object.version() == hint.version;
  const Object object = staged ? pending->object : at.shard.find(key);
  if (staged || (at.shard.readable(object) && object.version() == hint.version)) {
    at.shard.note_remote_lease(object, hint.change > 0 ? 1 : -1, hint.at_most);
  }
}

}  // namespace leasehold::cluster
