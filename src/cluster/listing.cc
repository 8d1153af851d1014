#include "cluster/listing.h"

#include "replication/checkpoints.h"

namespace leasehold::cluster {
namespace {

using store::Object;
using wire::Status;

constexpr size_t kListPage = 256;

void add_stored(const Locked& at, const wire::List& request, wire::Survey& survey) {
  const Role& role = at.role();
  std::vector<Object> entries;
  survey.listing.next = at.shard.scan(at.id, request.prefix, request.from, kListPage, entries);
  for (const Object entry : entries) {
    if (entry.state() != store::State::kLive || !entry.key().starts_with(request.prefix) ||
        at.is_void(entry))
      continue;
    // A ttl that has just ended here may not have on an old copy.
    if (!at.shard.readable(entry) ||
        (role.unchecked() && entry.version() < first_version(role.since))) {
      survey.unsettled.emplace_back(entry.key());
      continue;
    }
    survey.listing.objects.push_back(
        {std::string(entry.key()), entry.size(), entry.version(), entry.has(store::kKeep),
         entry.counted() ? entry.terms().reads - entry.terms().verified : 0,
         entry.slot().lease.held(at.shard.now())});
  }
}

void add_pending(const Locked& at, const wire::List& request, wire::Survey& survey) {
  for (const Pending& pending : at.partition.pending) {
    const uint32_t position = position_of(pending.hash);
    if (pending.hold != Hold::kNothing && position >= request.from &&
        position < survey.listing.next && pending.op.key.starts_with(request.prefix))
      survey.unsettled.push_back(pending.op.key);
  }
}

Status take_survey(const Locked& at, const wire::List& request, bool has_matches,
                   wire::Survey& survey) {
  const Role& role = at.role();
  if (!role.in_chain() || !at.fresh()) return Status::kWrongNode;
  if (role.incomplete() && (!role.stranded() || role.merging != 0)) return Status::kUnknown;
  survey = {.listing = {.next = kEndPosition},
            .term = role.term,
            .holders_outside = role.incomplete() ||
                               (role.records_misses && role.is_head() && !all_absence_lasts(at)),
            .partial = role.incomplete()};
  // What a new joiner is still erasing will never be served.
  if (!at.partition.ready) return role.returned() ? Status::kBusy : Status::kOk;
  if (has_matches) add_stored(at, request, survey);
  add_pending(at, request, survey);
  return Status::kOk;
}

}  // namespace

Status list(Replica& replica, Context& context, const wire::List& request, wire::Survey& survey) {
  if (request.partition >= kPartitions) return Status::kInvalid;
  const Status status =
      take_survey(replica.lock(context, request.partition), request, true, survey);
  context.guard.unlock();
  return status;
}

wire::Vacant find_vacant(Replica& replica, Context& context, const wire::FindVacant& request) {
  std::array<std::vector<wire::FindVacant::Asked>, store::kShards> by_shard;
  for (const auto& asked : request.partitions) {
    if (asked.partition < kPartitions) by_shard[store::shard_of(asked.partition)].push_back(asked);
  }
  wire::Vacant vacant;
  for (uint32_t shard = 0; shard < store::kShards; ++shard) {
    if (by_shard[shard].empty()) continue;
    // The lock is held from here until the next shard's is taken.
    const auto matching = context.guard.lock(shard).partitions_with(request.prefix);
    for (const auto& [id, term] : by_shard[shard]) {
      wire::Survey survey;
      if (!matching[id / store::kShards] &&
          take_survey(replica.lock(context, id), {id, 0, request.prefix}, false, survey) ==
              Status::kOk &&
          survey.term == term && survey.unsettled.empty() && !survey.holders_outside)
        vacant.partitions.push_back(id);
    }
  }
  context.guard.unlock();
  return vacant;
}

}  // namespace leasehold::cluster
