#include "cluster/listing.h"

#include "replication/chain.h"
#include "replication/checkpoints.h"
#include "replication/continuity.h"
#include "replication/misses.h"
#include "replication/read_counts.h"

namespace leasehold::cluster {
namespace {

using store::Object;
using wire::Status;

constexpr size_t kListPage = 256;
constexpr uint64_t kCoveredStep = kEndPosition / 32;
constexpr size_t kMostScanned = 4096;  // For tombstones, in one page.

void add_stored(const Locked& at, const wire::List& request, wire::Survey& survey) {
  const Role& role = at.role();
  std::vector<Object> entries;
  survey.listing.next = at.shard.scan(at.id, request.prefix, request.from, kListPage, entries);
  for (const Object entry : entries) {
    if (entry.state() != store::State::kLive || !entry.key().starts_with(request.prefix) ||
        at.is_void(entry) || is_marker_key(entry.key()))
      continue;
    if (role.stranded() && entry.version() < first_version(role.merging)) {
      if (!request.lasting) survey.unsettled.emplace_back(entry.key());
      continue;
    }
    if (is_receipt(entry)) {
      if (!request.lasting && wire::is_seal(entry.key()))
        survey.unsettled.emplace_back(entry.key());
      continue;
    }
    // A ttl that has just ended here may not have on an old copy.
    if (!at.shard.readable(entry) ||
        (role.unchecked() && entry.version() < first_version(role.since))) {
      survey.unsettled.emplace_back(entry.key());
      continue;
    }
    survey.listing.objects.push_back({std::string(entry.key()), entry.size(), entry.version(),
                                      entry.has(store::kKeep),
                                      entry.counted() ? replication::reads_left(entry) : 0,
                                      entry.slot().lease.held(at.shard.now())});
  }
}

void add_pending(const Locked& at, const wire::List& request, wire::Survey& survey) {
  for (const Pending& pending : at.partition.pending) {
    const uint32_t position = position_of(pending.hash);
    if (pending.hold != Hold::kNothing && position >= request.from &&
        position < survey.listing.next && pending.op.key.view().starts_with(request.prefix) &&
        !is_marker_key(pending.op.key))
      survey.unsettled.emplace_back(pending.op.key);
  }
}

void add_keys_to_come(QueueService& queues, const wire::List& request, wire::Survey& survey) {
  for (std::string& key : queues.keys_to_come(request.partition, request.prefix)) {
    const uint32_t position = position_of(hash_key(key));
    if (position >= request.from && position < survey.listing.next)
      survey.unsettled.push_back(std::move(key));
  }
}

// The last copy of an earlier chain may have answered a put that no copy of this one has published.
bool may_lack_an_answered_put(const Locked& at, std::string_view prefix) {
  return std::ranges::any_of(at.partition.pending, [&](const Pending& pending) {
    return pending.hold == Hold::kStaged && pending.began < at.role().term &&
           pending.op.key.view().starts_with(prefix);
  });
}

// The pages of a checkpoint answer for all other keys. The client makes these miss.
void add_unrecorded(const Locked& at, const wire::List& request, wire::Survey& survey) {
  std::vector<Object> entries;
  uint64_t& next = survey.listing.next;
  uint64_t from = request.from;
  while (from < next && entries.size() < kMostScanned)
    from = at.shard.scan(at.id, from, kListPage, entries);
  next = std::min(next, from);
  for (const Object entry : entries) {
    if (entry.state() == store::State::kLive || records_miss(at, entry)) continue;
    const std::string_view key = entry.key();
    if (key.starts_with(request.prefix) && !is_page_key(key) && !is_mark_key(key))
      survey.unsettled.emplace_back(key);
  }
}

// For the head, when a holder outside the chain may have a key that all within it have evicted.
Status make_lasting(const Locked& at, const wire::List& request, bool reads_keys,
                    wire::Survey& survey) {
  const Role& role = at.role();
  if (!role.enough_copies) {
    // With too few nodes to hold a record, nothing can last.
    survey.partial = true;
    const bool changing =
        std::ranges::any_of(role.others, [](const auto& peer) { return peer->retired.load(); });
    return changing ? Status::kBusy : Status::kOk;
  }
  // The listing follows a long checkpoint in a few steps, so that its client sees it get on.
  const uint64_t covered = at.partition.checkpoint.covered / kCoveredStep * kCoveredStep;
  if (covered < kEndPosition) {
    begin_checkpoint(at);
    start_follow_ups(at);
  }
  if (request.from >= covered) return Status::kBusy;
  survey.listing.next = std::min(survey.listing.next, covered);
  if (reads_keys) add_unrecorded(at, request, survey);
  return Status::kOk;
}

// Any holder tells what it has, and the client then asks about each key, or removes it. See
// stuck_merges.h. No holder is left out, so it needs no mark. A merge that has room is waited for.
Status survey_merge(const Locked& at, const wire::List& request, wire::Survey& survey,
                    QueueService* queues) {
  const Role& role = at.role();
  if (!at.fresh()) return Status::kWrongNode;
  if (!at.partition.ready || role.merging == 0 || role.stranded() || role.layers.count > 1 ||
      (role.repairs == wire::Origin::kRestore && !at.partition.repair.no_room))
    return Status::kUnknown;
  survey = {.term = role.term};
  for (const auto& peer : role.holders) survey.holders.push_back(peer->member.id);
  add_stored(at, request, survey);
  add_pending(at, request, survey);
  if (queues != nullptr && !request.lasting) add_keys_to_come(*queues, request, survey);
  return Status::kOk;
}

Status take_survey(const Locked& at, const wire::List& request, bool reads_keys,
                   wire::Survey& survey, QueueService* queues) {
  const Role& role = at.role();
  if (request.merging && role.incomplete()) return survey_merge(at, request, survey, queues);
  if (!role.in_chain() || !at.fresh()) return Status::kWrongNode;
  // A merge of a single partition may wait for a node for long, and restores nothing meanwhile.
  if (role.incomplete() && (!role.stranded() || (role.merging != 0 && !is_single(at.id))))
    return Status::kUnknown;
  survey = {.listing = {.next = kEndPosition},
            .term = role.term,
            .holders_outside = (request.lasting ? role.incomplete() : role.keeps_a_record()) ||
                               (role.records_misses && role.is_head() && !all_absence_lasts(at)),
            .partial = role.incomplete()};
  // What a new joiner is still erasing will never be served.
  if (!at.partition.ready) return role.returned() ? Status::kBusy : Status::kOk;
  if (role.records_misses && (role.enough_copies || !role.is_head()) &&
      !note_absent_under(at, request.prefix))
    return Status::kBusy;
  if (request.lasting && may_lack_an_answered_put(at, request.prefix)) return Status::kBusy;
  if (reads_keys) add_stored(at, request, survey);
  if (request.lasting)
    return survey.holders_outside && !survey.partial ? make_lasting(at, request, reads_keys, survey)
                                                     : Status::kOk;
  add_pending(at, request, survey);
  if (queues != nullptr && !survey.partial) add_keys_to_come(*queues, request, survey);
  return Status::kOk;
}

}  // namespace

Status list(Replica& replica, Context& context, const wire::List& request, wire::Survey& survey,
            QueueService* queues) {
  if (request.partition >= kAllPartitions) return Status::kInvalid;
  const Status status =
      take_survey(replica.lock(context, request.partition), request, true, survey, queues);
  context.guard.unlock();
  return status;
}

wire::Vacant find_vacant(Replica& replica, Context& context, const wire::FindVacant& request,
                         QueueService* queues) {
  std::array<std::vector<wire::FindVacant::Asked>, store::kShards> by_shard;
  for (const auto& asked : request.partitions) {
    if (asked.partition < kAllPartitions)
      by_shard[store::shard_of(asked.partition)].push_back(asked);
  }
  wire::Vacant vacant;
  for (uint32_t shard = 0; shard < store::kShards; ++shard) {
    if (by_shard[shard].empty()) continue;
    // The lock is held from here until the next shard's is taken.
    const auto matching = context.guard.lock(shard).partitions_with(request.prefix);
    // Asking about each partition would take every lock of the queues thousands of times.
    const bool asks_queues =
        queues != nullptr && !request.lasting && queues->may_add_keys_under(request.prefix);
    for (const auto& asked : by_shard[shard]) replica.prefetch_role(asked.partition);
    for (const auto& [id, term] : by_shard[shard]) {
      wire::Survey survey;
      // A listing has this asked of every partition, so that their checkpoints run side by side.
      if (take_survey(replica.lock(context, id), {id, 0, request.prefix, request.lasting}, false,
                      survey, asks_queues ? queues : nullptr) == Status::kOk &&
          !matching[id / store::kShards] && survey.term == term && survey.unsettled.empty() &&
          !survey.holders_outside)
        vacant.partitions.push_back(id);
    }
  }
  context.guard.unlock();
  return vacant;
}

}  // namespace leasehold::cluster
