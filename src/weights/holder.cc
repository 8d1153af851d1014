#include "weights/holder.h"

#include "base/error.h"
#include "client/internals.h"
#include "client/reads/lookup.h"
#include "rpc/executor.h"
#include "weights/delta/bases.h"
#include "weights/delta/follow.h"
#include "weights/object_reads.h"

namespace leasehold::weights {
namespace {

// Concurrent publishers can skip a wake-up, so a waiting reader also looks this often.
constexpr Duration kPoll = 1s;
constexpr Duration kVerdictPoll = 250ms;
constexpr Duration kSettledPoll = 25ms;
// Shards that a reader may not need must not hold it up for longer.
constexpr Duration kLeaseAllLimit = 2s;

Duration left_of(Time until, Duration most) {
  return std::clamp<Duration>(until - boot_time(), 0s, most);
}

// Hosts pass a large index on, as they do the shards.
Maybe<Contents> read_contents(client::Core& core, const Manifest& manifest) {
  Contents contents{manifest.set.id, manifest.set.sizes, manifest.index.value_or("")};
  if (!manifest.index) contents.sizes.pop_back();
  const std::vector<std::string> keys = manifest.index_keys();
  std::vector<std::string> parts(keys.size());
  std::vector<ObjectRead> reads(keys.size());
  for (size_t i = 0; i < keys.size(); ++i) reads[i] = {.key = keys[i], .whole = &parts[i]};
  for (client::Call call(core);;) {
    ShardLeases leases(core);
    client::Call lookup(core);
    const Result<bool> leased = leases.add(lookup, keys);
    LH_TRY(leased);
    if (!*leased) return {};
    const Result<> read = read_objects(leases, reads);
    if (read.ok()) break;
    if (!failed_with(read, Errc::kLeaseInvalid)) return read.error();
    call.note(read.error());
    LH_TRY(call.pause());
  }
  for (const std::string& part : parts) contents.index += part;
  return std::optional(std::move(contents));
}

std::vector<Range> whole_streams(const Contents& contents) {
  std::vector<Range> ranges;
  for (const uint64_t size : contents.sizes) ranges.push_back({ranges.size(), {0, size}});
  return ranges;
}

}  // namespace

Holder::Holder(std::shared_ptr<Records> records, std::string_view name)
    : records_(std::move(records)),
      core_(client::Internals::core(records_->client())),
      name_(name),
      catalog_(*records_, name_) {}

Result<bool> Holder::hold(const HoldOptions& options) {
  LH_TRY(client::check_wait(options.wait));
  const Time until = boot_time() + options.wait;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const Maybe<Manifest> manifest = await_other(options, until);
    LH_TRY(manifest);
    // A caller that waits a little at a time must not lose the transfers that are under way.
    if (!*manifest && prefetch_) LH_TRY(prefetch_->await());
    if (!*manifest) return false;
    if (std::exchange(version_, (*manifest)->version) == (*manifest)->version) {
      return fail(Errc::kUnavailable, "the weights '{}' have lost a shard; publish them again",
                  name_);
    }
    Result<bool> held = plan_and_lease(**manifest, options, options.slow_choice || attempt > 0);
    if (!held.ok() || *held) return held;
    leases_.keep_only({});
  }
  return fail(Errc::kUnavailable, "the weights '{}' changed during each of {} attempts", name_,
              kAttempts);
}

// As in a get, the wait is also time in which nodes may come to answer.
Maybe<Manifest> Holder::await_other(const HoldOptions& options, Time until) {
  Version last = 0;
  for (client::Call call(*core_); !call.interrupted(boot_time());) {
    Maybe<Manifest> other = other_than(options.newer_than, last);
    const bool settled = other.ok() ? other->has_value() : !failed_with(other, Errc::kUnavailable);
    if (settled || boot_time() >= until) return other;
    const Result<> awaited = await_next(last, options, until);
    if (!failed_with(awaited, Errc::kUnavailable)) LH_TRY(awaited);
  }
  return Error{Errc::kInterrupted, "interrupted"};
}

// The current set never goes back, so any other is newer, even if the cluster has been rebuilt and
// numbers it lower. It sets `last` to the version of the manifest that was put last.
Maybe<Manifest> Holder::other_than(Version version, Version& last) {
  Maybe<Manifest> found = catalog_.last_manifest();
  LH_TRY(found);
  last = *found ? (*found)->version : 0;
  if (last != version) found = catalog_.current(*found);
  LH_TRY(found);
  if (*found && (*found)->version == version) found->reset();
  return found;
}

// Returns when the set that follows `last` may have been published. It touches none of the caller's
// memory, since that may never happen.
Result<> Holder::await_next(Version last, const HoldOptions& options, Time until) {
  const Maybe<Record> record = records_->get(Announcement::key(name_, last), left_of(until, kPoll));
  LH_TRY(record);
  if (!*record) return {};
  const std::optional<Announcement> coming = Announcement::decode(name_, (*record)->value);
  if (!coming || coming->set.id == settled_) {  // It was condemned, or its name was removed.
    rpc::sleep(left_of(until, kSettledPoll));
    return {};
  }
  const Set& set = coming->set;
  if (!set.is_open && std::exchange(followed_, set.id) != set.id) {
    const Result<bool> planned = plan({.set = set}, options);
    if (!failed_with(planned, Errc::kInvalidArgument)) LH_TRY(planned);
    if (planned.ok() && *planned)
      start_prefetch(set, {left_of(until, options.wait), set.claim(), coming->busy_hosts});
    return {};
  }
  const Maybe<Record> verdict = records_->get(set.verdict(), left_of(until, kVerdictPoll));
  LH_TRY(verdict);
  if (*verdict) settled_ = set.id;
  return {};
}

void Holder::start_prefetch(const Set& set, PrefetchOptions options) {
  prefetch_.emplace(*core_, [&core = *core_, set, options = std::move(options),
                             shards = std::vector(plan_->shards().begin(), plan_->shards().end()),
                             places = std::vector(plan_->places().begin(), plan_->places().end())] {
    if (set.follows != 0) return delta::follow(core, set, shards, places, options);
    std::ignore = prefetch(core, shards, options);
  });
}

Result<bool> Holder::plan(const Manifest& manifest, const HoldOptions& options) {
  if (plan_ && plan_->contents().id == manifest.set.id) return true;
  plan_.reset();
  Maybe<Contents> contents = read_contents(*core_, manifest);
  LH_TRY(contents);
  if (!*contents) return false;
  Result<std::vector<Range>> ranges =
      options.choose ? options.choose(**contents) : whole_streams(**contents);
  LH_TRY(ranges);
  Result<Plan> plan = Plan::make(manifest.set, **std::move(contents), *std::move(ranges));
  LH_TRY(plan);
  plan_ = *std::move(plan);
  return true;
}

Result<bool> Holder::plan_and_lease(const Manifest& manifest, const HoldOptions& options,
                                    bool all_first) {
  Maybe<Histories> histories = delta::read_histories(*records_, manifest);
  LH_TRY(histories);
  if (!*histories) return false;
  if (all_first && !(plan_ && plan_->contents().id == manifest.set.id)) {
    const Result<bool> leased = lease_all(manifest, **histories);
    if (failed_with(leased, Errc::kInterrupted)) return leased.error();
  }
  if (Result<bool> planned = plan(manifest, options); !planned.ok() || !*planned) return planned;
  std::optional<Version> in_buffers = manifest.set.deltas > 0 ? options.in_buffers : std::nullopt;
  // Each stream's new base may be sealed once, and its old one freed.
  for (size_t seals = manifest.set.needs.empty() ? 0 : (*histories)->size();; --seals) {
    Result<bool> leased = lease(**std::move(histories), in_buffers);
    if (!leased.ok() || *leased || seals == 0) return leased;
    histories = delta::read_histories(*records_, manifest);
    LH_TRY(histories);
    if (!*histories) return false;
    if (in_buffers) in_buffers = 0;
  }
}

Result<bool> Holder::lease_all(const Manifest& manifest, const Histories& histories) {
  std::vector<std::string> keys = manifest.index_keys();
  for (const delta::History& history : histories)
    std::ranges::move(history.keys(), std::back_inserter(keys));
  client::Call call(*core_);
  client::Call brief = call.briefly(kLeaseAllLimit);
  return leases_.add(brief, keys);
}

Result<bool> Holder::lease(Histories histories, std::optional<Version> in_buffers) {
  reader_.emplace(*plan_, std::move(histories), in_buffers);
  const std::vector<std::string> needed = reader_->keys(SetReader::Start::kBuffers);
  std::vector<std::string> all = reader_->keys(SetReader::Start::kBase);
  all.insert(all.end(), needed.begin(), needed.end());
  leases_.keep_only(all);
  client::Call call(*core_);
  if (Result<bool> leased = leases_.add(call, needed); !leased.ok() || !*leased) return leased;
  client::Call brief = call.briefly(kLeaseAllLimit);
  const Result<bool> rest = leases_.add(brief, all);
  return failed_with(rest, Errc::kInterrupted) ? rest : true;
}

Result<bool> Holder::hold_every_copy() {
  const rpc::OwnSteps own_steps;
  client::Call call(*core_);
  client::Call brief = call.briefly(kLeaseAllLimit);
  const std::shared_ptr<const client::Routes> known = core_->router.current();
  Result<bool> leased = leases_.add_other_copies(brief);
  if (leased.ok() && !*leased && core_->router.refresh(call) && core_->router.current() != known)
    leased = leases_.add_other_copies(brief);
  return leased.ok() || failed_with(leased, Errc::kInterrupted) ? leased : false;
}

Result<> Holder::read(std::span<const MutableBytes> buffers, size_t first) const {
  const rpc::OwnSteps own_steps;
  return reader_->read(leases_, buffers, first);
}

}  // namespace leasehold::weights
