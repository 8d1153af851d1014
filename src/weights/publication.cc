#include "weights/publication.h"

#include <map>
#include <numeric>
#include <set>

#include "base/error.h"
#include "base/units.h"
#include "client/internals.h"
#include "client/reads/lookup.h"
#include "weights/delta/shadow.h"
#include "weights/strays.h"
#include "weights/stream_writer.h"

namespace leasehold::weights {
namespace {

// Readers pass shards on while later ones are put, so a set is cut into many, within these sizes.
constexpr uint64_t kShards = 2048;
constexpr uint64_t kLeastShard = 256 * kKiB;
constexpr uint64_t kMostShard = 32 * kMiB;
constexpr uint64_t kOpenShard = 2 * kMiB;
constexpr int kMostRepeats = 4;

uint64_t total(std::span<const uint64_t> sizes) { return std::reduce(sizes.begin(), sizes.end()); }

uint64_t shard_bytes_for(const Set& set) {
  if (set.is_open) return kOpenShard;
  return std::bit_floor(std::clamp(total(set.sizes) / kShards, kLeastShard, kMostShard));
}

std::vector<std::string> busy_hosts(std::span<const Stream> streams, uint64_t set_size) {
  std::map<std::string, uint64_t> sent;
  for (const Stream& stream : streams) sent[stream.host] += stream.size;
  std::vector<std::string> busy;
  for (const auto& [host, size] : sent) {
    if (size > set_size / 3) busy.push_back(host);
  }
  return busy;
}

Result<> check_shards(const Set& set) {
  if (Set::decode(set.name, set.encode())) return {};
  return Error{Errc::kInvalidArgument, "the set would have too many shards"};
}

// The nodes answer, but have forgotten whether they took the write, as after a restart.
template <typename T>
bool is_forgotten(const Result<T>& result) {
  return !result.ok() && result.error().reason == Reason::kForgotten;
}

// For a step that does no harm if it is made twice.
template <typename Step>
auto until_known(Step step) {
  auto result = step();
  for (int repeat = 0; repeat < kMostRepeats && is_forgotten(result); ++repeat) result = step();
  return result;
}

}  // namespace

Result<> free_leftovers(Records& records, const std::string& name) {
  LH_TRY(Catalog(records, name).collect_dead(kSilence + 1s));
  const Result<> freed = free_strays(records, name);
  return failed_with(freed, Errc::kUnavailable) ? Result<>() : freed;  // The next call tries again.
}

Publication::Publication(std::shared_ptr<Records> records, std::string_view name)
    : records_(std::move(records)),
      core_(client::Internals::core(records_->client())),
      catalog_(*records_, std::string(name)),
      set_{std::string(name), fmt::format("{:016x}", core_->next_write_id())} {}

Result<> Publication::begin(std::span<const Stream> streams, const PublishOptions& options) {
  LH_TRY(client::check_wait(options.wait));
  if (!client::check_wait(options.ttl).ok())
    return Error{Errc::kInvalidArgument, "ttl must be from 0 to 50 years"};
  set_.is_open = std::ranges::count(streams, kOpenSize, &Stream::size) > 0;
  if (set_.is_open && !options.index.empty())
    return Error{Errc::kInvalidArgument, "with kOpenSize, the index is given to commit()"};
  for (const Stream& stream : streams) set_.sizes.push_back(set_.is_open ? 0 : stream.size);
  set_.sizes.push_back(options.index.size());
  set_.shard_bytes = options.shard_bytes > 0 ? options.shard_bytes : shard_bytes_for(set_);
  set_.ttl = options.ttl;
  if (options.deltas > delta::kMostDeltas)
    return fail(Errc::kInvalidArgument, "deltas must be from 0 to {}", delta::kMostDeltas);
  set_.deltas = set_.ttl > 0s ? 0 : options.deltas;
  wait_ = options.wait;
  LH_TRY(check_shards(set_));
  const std::string longest = set_.shard(
      streams.size(), set_.is_open ? kMostShards : std::ranges::max(set_.sizes) / set_.shard_bytes);
  if (spare_key(longest, kLastSpareKey).size() + (set_.deltas > 0 ? 1 : 0) > kMaxKeySize)
    return Error{Errc::kInvalidArgument, "the name is too long for the keys of the set's shards"};
  const Maybe<Manifest> previous = make_way();
  LH_TRY(previous);
  if (*previous) previous_ = (*previous)->version;

  began_ = boot_time();
  state_ = State::kWriting;
  LH_TRY(keep_alive(set_.claim(), ""));
  LH_TRY(put_own(set_.mark(), "", {.retention = {.keep = true, .ttl = set_.ttl}, .wait = wait_}));
  // Where every copy is down, this is what lets a key that is new be known to be missing.
  const Result<bool> removed = records_->remove(set_.verdict());
  if (failed_with(removed, Errc::kInterrupted)) return removed.error();
  LH_TRY(list_set(*previous));
  if (!set_.is_open) LH_TRY(put_index(options.index));
  return keep_alive(Announcement::key(set_.name, previous_),
                    Announcement{set_, busy_hosts(streams, total(set_.sizes))}.encode());
}

// Frees what dead publishers have left, and gives the manifest that this set is to follow. Older
// sets may be out of reach, or lost.
Maybe<Manifest> Publication::make_way() {
  Maybe<Manifest> last = catalog_.last_manifest();
  if (failed_with(last, Errc::kUnavailable)) return {};
  LH_TRY(last);
  const Result<> freed = free_leftovers(*records_, set_.name);
  if (!failed_with(freed, Errc::kUnavailable)) LH_TRY(freed);
  return last;
}

// A collector sees the slot, or else this sees that the set to build on is no longer current.
Result<> Publication::list_set(const std::optional<Manifest>& last) {
  if (set_.deltas > 0 && last && last->set.deltas > 0 &&
      last->set.shard_bytes == set_.shard_bytes) {
    set_.needs = last->set.needs;
    set_.needs.push_back(last->set.id);
  }
  LH_TRY(put_own(set_.slot(), set_.encode(), {.retention = {.keep = true}, .wait = wait_}));
  if (set_.needs.empty()) return {};
  Maybe<Manifest> current = catalog_.last_manifest();
  if (current.ok()) current = catalog_.current(*current);
  if (!failed_with(current, Errc::kUnavailable)) LH_TRY(current);
  if (current.ok() && *current && (*current)->set.id == set_.needs.back())
    set_.follows = (*current)->version;
  return {};
}

// Leaves in `needs` only the sets that the writers did build on.
Result<> Publication::put_histories(std::span<const std::string> receipts) {
  std::vector<std::string> texts;
  std::set<std::string> used;
  for (const std::string& receipt : receipts) {
    if (texts.emplace_back(Receipt::history_in(receipt)).empty()) continue;
    const auto history = delta::History::decode(texts.back(), set_, texts.size() - 1);
    if (!history) return Error{Errc::kInvalidArgument, "a receipt of the draft is malformed"};
    for (const delta::Link& link : history->links) used.insert(link.set);
  }
  std::erase_if(set_.needs, [&](const std::string& id) { return !used.contains(id); });
  if (!used.empty())
    LH_TRY(put_own(delta::history_key(set_), wire::encode(texts), set_.put_options(wait_)));
  return {};
}

Result<> Publication::put_index(Bytes index) {
  const size_t stream = set_.sizes.size() - 1;
  StreamWriter writer(client(), set_, stream, wait_);
  LH_TRY(writer.write({&index, 1}));
  const Result<std::string> receipt = writer.receipt();
  LH_TRY(receipt);
  Receipt::decode(*receipt, set_, stream, moves_);
  return {};
}

Result<> Publication::keep_alive(const std::string& key, const std::string& value) {
  Result<std::unique_ptr<Heartbeat>> heartbeat =
      until_known([&] { return Heartbeat::start(*records_, key, value, kSilence, wait_); });
  LH_TRY(heartbeat);
  heartbeats_.push_back(*std::move(heartbeat));
  return {};
}

Result<Version> Publication::commit(std::span<const std::string> receipts, Bytes index) {
  if (state_ != State::kWriting) return Error{Errc::kInvalidArgument, "a draft is committed once"};
  if (receipts.size() >= set_.sizes.size())
    return Error{Errc::kInvalidArgument, "there are more receipts than the draft has streams"};
  if (!set_.is_open && !index.empty())
    return Error{Errc::kInvalidArgument, "without kOpenSize, the index is given to begin()"};
  Manifest manifest;
  for (size_t stream = 0; stream + 1 < set_.sizes.size(); ++stream) {
    if (stream >= receipts.size() ||
        !Receipt::decode(receipts[stream], set_, stream, manifest.moves))
      return fail(Errc::kInvalidArgument, "stream {} of the draft lacks its receipt", stream);
  }
  state_ = State::kRefused;
  if (set_.is_open) LH_TRY(put_index(index));
  set_.is_open = false;
  LH_TRY(check_shards(set_));
  LH_TRY(put_histories(receipts));
  manifest.set = set_;
  manifest.moves.merge(moves_);
  if (set_.ttl > 0s && boot_time() - began_ >= set_.ttl) {
    return fail(Errc::kInvalidArgument, "publishing took longer than the ttl of {}",
                format_duration(set_.ttl));
  }
  LH_TRY(until_known([&] { return catalog_.keep_name_ahead_of(set_, wait_); }));
  const Maybe<Version> put = put_manifest(manifest.encode());
  if (!failed_with(put, Errc::kFull)) state_ = State::kInDoubt;
  if (failed_with(put, Errc::kInterrupted)) state_ = State::kInterrupted;
  LH_TRY(put);
  manifest.version = put->value_or(0);
  const Result<bool> won = win_verdict(manifest);
  if (failed_with(won, Errc::kInterrupted)) state_ = State::kInterrupted;
  LH_TRY(won);
  state_ = *won ? State::kPublished : State::kRefused;
  if (*won) return published_.emplace(std::move(manifest)).version;
  return fail(Errc::kUnavailable, "publishing '{}' stalled, and its shards may be gone", set_.name);
}

Result<> Publication::put_own(const std::string& key, std::string_view value,
                              const PutOptions& options) {
  LH_TRY(until_known([&] { return records_->put(key, value, options); }));
  return {};
}

// A second put could come after a newer set's, so it is made only if the name is as it was.
Maybe<Version> Publication::put_manifest(const std::string& value) {
  const PutOptions options{.retention = {.keep = true, .ttl = set_.ttl}, .wait = wait_};
  for (int repeat = 0;; ++repeat) {
    Maybe<Version> put = records_->put(set_.name, value, options);
    if (!is_forgotten(put)) return put;
    const Maybe<Record> now = records_->get(set_.name);
    LH_TRY(now);
    if (*now && (*now)->value == value) return std::optional((*now)->version);
    if (repeat == kMostRepeats || (*now && (*now)->version != previous_)) return put;
  }
}

Result<bool> Publication::win_verdict(const Manifest& manifest) {
  Result<bool> confirmed = until_known([&] { return catalog_.confirm(manifest, wait_); });
  if (!failed_with(confirmed, Errc::kFull)) return confirmed;
  const Result<> kept = catalog_.keep_name_from(set_);
  const Result<bool> condemned = kept.ok() ? catalog_.condemn(set_) : kept.error();
  if (failed_with(condemned, Errc::kFull)) {
    return fail(Errc::kUnavailable, "'{}' is stored, and may become current once there is room: {}",
                set_.name, condemned.error().message);
  }
  LH_TRY(condemned);
  if (!*condemned) return catalog_.confirm(manifest);  // A reader has found room.
  state_ = State::kRefused;
  return confirmed;
}

// A manifest in doubt may still arrive, so its claim has to run out. What fails here is left to the
// next publisher.
Publication::~Publication() {
  heartbeats_.clear();
  const rpc::OwnSteps own_steps;
  const rpc::CleaningUp cleaning_up(boot_time() + kSilence);  // Its claim runs out then.
  if (!core_->inherited() && state_ != State::kUnlisted && state_ != State::kInDoubt)
    std::ignore = tidy();
}

Result<> Publication::tidy() {
  if (state_ == State::kInterrupted) {  // The nodes can be asked, so a verdict ends the doubt.
    const Result<bool> condemned = catalog_.condemn(set_);
    LH_TRY(condemned);
    state_ = *condemned ? State::kRefused : State::kPublished;
  }
  // Shards that were put after a stall may have no slot.
  if (state_ != State::kPublished) LH_TRY(free_shards(*records_, set_));
  LH_TRY(records_->remove(set_.claim()));
  LH_TRY(catalog_.collect());
  return published_ ? catalog_.pass_on_ttl(*published_) : Result<>();
}

}  // namespace leasehold::weights
