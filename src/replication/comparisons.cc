#include "replication/comparisons.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "base/probe.h"
#include "replication/messages.h"

namespace leasehold::replication {
namespace {

using store::Object;

constexpr size_t kPage = 4096;
// Where the receiver has far more than the sender, it leaves the rest to be asked key by key.
constexpr size_t kMaxScanned = 4 * kPage;
constexpr size_t kScanStep = 128;

// A value that is not known to be on enough nodes has to be settled by its key.
bool is_comparable(const Locked& at, Object entry) {
  return at.shard.readable(entry) && entry.confirmed() && !at.is_void(entry);
}

// Copies that have counted different reads of a value do not match.
uint64_t fingerprint(Object value) {
  if (!value.counted()) return value.version();
  return hash_bytes(wire::encode(value.version()) + wire::encode(value.tally()));
}

// Visits about `most` entries, or a few beyond `to`, and gives the next position. A whole page of
// them would have left the cache before its first was visited.
uint64_t visit_entries(const Locked& at, uint64_t from, uint64_t to, size_t most,
                       absl::FunctionRef<void(Object)> visit) {
  std::vector<Object> entries;
  for (size_t seen = 0; from < std::min(to, kEndPosition) && seen < most; seen += entries.size()) {
    entries.clear();
    from = at.shard.scan(at.id, from, kScanStep, entries);
    for (const Object entry : entries) visit(entry);
  }
  return from;
}

}  // namespace

size_t compare_page(const Locked& at, const std::shared_ptr<Peer>& peer) {
  RepairJob& job = at.partition.repair;
  Comparison page{.request = {.partition = at.id, .term = at.role().term, .from = job.cursor}};
  size_t seen = 0;
  job.cursor = visit_entries(at, job.cursor, kEndPosition, kPage, [&](Object entry) {
    ++seen;
    if (is_comparable(at, entry)) {
      page.request.fingerprints.push_back(fingerprint(entry));
      page.values.emplace_back(entry, entry.version());
    } else if (at.shard.readable(entry) || at.role().incomplete()) {
      job.keys.emplace_back(entry.key());
    }
  });
  page.request.to = job.cursor;
  if (!page.values.empty()) job.comparison = std::move(page);
  pump_comparison(at, peer);
  return seen;
}

void pump_comparison(const Locked& at, const std::shared_ptr<Peer>& peer) {
  std::optional<Comparison>& page = at.partition.repair.comparison;
  if (!page || peer->retired || (page->attempt.id != 0 && page->attempt.link == peer->link)) return;
  page->attempt = {.id = next_request_id(at), .link = peer->link, .since = at.shard.now()};
  at.context.links.send(peer, Traffic::kBulk,
                        frame_of(at.context, page->attempt.id, page->request));
}

// A value that has gone from its slot since was evicted, or was replaced by way of the chain.
bool on_comparison_reply(const Locked& at, uint32_t id, Status status, std::string_view body) {
  RepairJob& job = at.partition.repair;
  if (!job.comparison || job.comparison->attempt.id != id) return false;
  job.answers.note(std::exchange(job.comparison->attempt, {}), at.shard.now());
  const Result<wire::Matches> matches = wire::reply_to<wire::Compare>(status, body);
  if (!matches.ok() || matches->held.size() != job.comparison->values.size()) return true;
  for (size_t i = 0; i < matches->held.size(); ++i) {
    const auto [value, version] = job.comparison->values[i];
    if (matches->held[i] != 0) {
      LH_PROBE("repair.value_matched");
    } else if (value.state() == store::State::kLive && value.version() == version) {
      job.keys.emplace_back(value.key());
    }
  }
  job.comparison.reset();
  return true;
}

std::optional<wire::Matches> answer_comparison(const Locked& at, const wire::Compare& request) {
  if (!at.partition.ready || !at.role().in_chain() || request.term != at.role().term)
    return std::nullopt;
  absl::flat_hash_set<uint64_t> held(std::min(request.fingerprints.size(), kMaxScanned));
  visit_entries(at, request.from, request.to, kMaxScanned, [&](Object entry) {
    if (is_comparable(at, entry)) held.insert(fingerprint(entry));
  });
  wire::Matches matches;
  for (const uint64_t each : request.fingerprints)
    matches.held.push_back(held.contains(each) ? 1 : 0);
  return matches;
}

}  // namespace leasehold::replication
