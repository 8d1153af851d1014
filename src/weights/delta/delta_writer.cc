#include "weights/delta/delta_writer.h"

#include "base/error.h"
#include "client/internals.h"
#include "weights/delta/bases.h"
#include "weights/delta/workers.h"
#include "weights/ordered_puts.h"

namespace leasehold::weights::delta {
namespace {

constexpr Duration kLookForRefusal = 250ms;

// A stream's packs may take this much room before it gets a new base.
uint64_t room_for_packs(const Shadow& shadow) { return shadow.size / 2; }

bool is_too_long(const Shadow& shadow, uint64_t deltas) {
  return shadow.history.is_longer_than(2 * deltas, 2 * room_for_packs(shadow));
}

}  // namespace

DeltaWriter::DeltaWriter(std::shared_ptr<Records> records, Set set, size_t stream, Duration wait,
                         std::shared_ptr<ShadowKeeper> keeper)
    : StreamWriter(records->client(), std::move(set), stream, wait),
      catalog_records_(std::move(records)),
      keeper_(std::move(keeper)) {
  unit_ *= shards_in_a_group(set_.shard_bytes);
}

Result<> DeltaWriter::take_shadow() {
  if (shadow_) return {};
  const Maybe<Record> mark = records_.get(set_.mark());
  LH_TRY(mark);
  if (*mark) mark_ = (*mark)->version;
  std::unique_ptr<Shadow> kept = keeper_->exchange(nullptr);
  const Result<bool> builds = kept ? can_build_on(*kept) : false;
  LH_TRY(builds);
  if (*builds) {
    kept->history.links.back().version = set_.follows;
  } else {
    if (!kept || kept->history.shard_bytes != set_.shard_bytes) kept = std::make_unique<Shadow>();
    *kept = {{set_.name, stream_, set_.shard_bytes}, std::move(kept->groups)};
  }
  kept->history.links.push_back({set_.id});
  old_size_ = std::exchange(kept->size, 0);
  shadow_ = std::move(kept);
  return {};
}

// A history ends once it has lost an object, or its new bases have failed for too long.
Result<bool> DeltaWriter::can_build_on(const Shadow& shadow) const {
  const History& history = shadow.history;
  if (shadow.forks != forks_so_far() || set_.follows == 0 || history.stream != stream_ ||
      history.links.back().set != set_.needs.back() || is_too_long(shadow, set_.deltas))
    return false;
  for (const Result<bool>& there : client().contains_many(views_of(history.keys()))) {
    if (!failed_with(there, Errc::kUnavailable)) LH_TRY(there);
    if (!there.ok() || !*there) return false;
  }
  return true;
}

// The threads run ahead of the puts, so a slow link is given much at a time.
Result<> DeltaWriter::send(std::span<const std::vector<Bytes>> groups) {
  failed_ = true;
  LH_TRY(take_shadow());
  Shadow& shadow = *shadow_;
  const uint64_t first = units_sent_;
  shadow.size = std::min(taken_, (first + groups.size()) * unit_);
  while (shadow.groups.size() < first + groups.size())
    shadow.groups.push_back(std::make_unique_for_overwrite<std::byte[]>(unit_));
  std::vector<Encoded> encoded(groups.size());
  Workers workers(groups.size(), shadow.size - first * unit_, [&](size_t i, Codec& codec) {
    const uint64_t at = (first + i) * unit_;
    const Pack pack =
        Pack::of_update(codec, {shadow.groups[first + i].get(), std::min(unit_, shadow.size - at)},
                        old_size_ - std::min(old_size_, at), groups[i], set_.shard_bytes);
    encoded[i] = {pack.whole, wire::encode(pack)};
  });
  for (size_t sent = 0, ready = 0; sent < groups.size(); sent = ready) {
    ready = workers.await(sent + 1);
    const std::span some = std::span(encoded).subspan(sent, ready - sent);
    if (set_.follows != 0) LH_TRY(put_packs(first + sent, some));
    LH_TRY(put_whole_shards(first + sent, some));
  }
  units_sent_ += groups.size();
  unsent_.clear();
  failed_ = false;
  return {};
}

Result<> DeltaWriter::read_sent(uint64_t group, uint64_t offset, MutableBytes buffer) const {
  if (!shadow_) return Error{Errc::kInvalidArgument, "the stream has ended"};
  std::copy_n(&shadow_->groups[group][offset], buffer.size(), buffer.data());
  return {};
}

Result<> DeltaWriter::put_packs(uint64_t first, std::span<Encoded> groups) {
  Link& link = shadow_->history.links.back();
  std::vector<std::string> keys(groups.size());
  std::vector<PutItem> items(groups.size());
  for (size_t i = 0; i < groups.size(); ++i) {
    keys[i] = pack_key(set_, stream_, first + i);
    items[i] = {keys[i], as_bytes(groups[i].pack), set_.put_options(wait_)};
    link.pack_bytes += groups[i].pack.size();
  }
  const Result<std::vector<uint8_t>> spares =
      put_in_order(*client::Internals::core(client()), items);
  LH_TRY(spares);
  link.pack_spares.insert(link.pack_spares.end(), spares->begin(), spares->end());
  for (Encoded& group : groups) std::string().swap(group.pack);
  return {};
}

Result<> DeltaWriter::put_whole_shards(uint64_t first, std::span<const Encoded> groups) {
  History& history = shadow_->history;
  const uint64_t each = shards_in_a_group(set_.shard_bytes);
  std::vector<uint64_t> parts;
  for (uint64_t i = 0; i < groups.size() * each; ++i) {
    if ((groups[i / each].whole >> i % each & 1) != 0) parts.push_back(first * each + i);
  }
  std::vector<std::string> keys;
  const Result<std::vector<uint8_t>> spares =
      put_in_order(*client::Internals::core(client()), items_of(*shadow_, parts, keys));
  LH_TRY(spares);
  for (size_t i = 0; i < parts.size(); ++i) {
    note_base(history, parts[i], (*spares)[i]);
    history.bases[parts[i]].since = history.last();
  }
  return {};
}

std::vector<PutItem> DeltaWriter::items_of(const Shadow& shadow, std::span<const uint64_t> parts,
                                           std::vector<std::string>& keys) const {
  keys.resize(parts.size());
  std::vector<PutItem> items(parts.size());
  for (size_t i = 0; i < parts.size(); ++i) {
    keys[i] = set_.shard(stream_, parts[i]);
    items[i] = {keys[i], shadow.shard(parts[i]), set_.put_options(wait_)};
  }
  return items;
}

void DeltaWriter::note_base(History& history, uint64_t part, uint8_t spare) {
  const bool is_new = part == history.bases.size();
  Base& base = is_new ? history.bases.emplace_back() : history.bases[part];
  if (!is_new) replaced_.insert(history.links[base.link].set);
  base.link = history.last();
  base.spare = spare;
}

Result<std::string> DeltaWriter::receipt() {
  if (!receipt_.empty()) return receipt_;
  LH_TRY(StreamWriter::receipt());
  LH_TRY(take_shadow());
  History& history = shadow_->history;
  history.bases.resize(divide_up(taken_, set_.shard_bytes));
  shadow_->groups.resize(units_sent_);
  history.trim(set_.deltas, room_for_packs(*shadow_));
  history.awaits_seal = history.is_longer_than(set_.deltas, room_for_packs(*shadow_));
  owes_base_ = history.awaits_seal;
  const bool is_whole = history.last() == 0;
  for (uint64_t part = 0; part < history.bases.size() && is_whole; ++part) {
    if (history.bases[part].spare != 0) moves_[{stream_, part}] = history.bases[part].spare;
  }
  receipt_ = Receipt::encode(set_, stream_, moves_, is_whole ? "" : history.encode());
  keeper_->exchange(std::move(shadow_));
  return receipt_;
}

Result<> DeltaWriter::finish() {
  Records& records = *catalog_records_;
  std::unique_ptr<Shadow> shadow = keeper_->exchange(nullptr);
  const bool is_own = shadow && shadow->forks == forks_so_far() &&
                      shadow->history.links.back().set == set_.id &&
                      shadow->history.stream == stream_;
  Result<> result;
  if (is_own && (shadow->history.awaits_seal || !replaced_.empty())) {
    const Maybe<Record> verdict = records.get(set_.verdict());
    LH_TRY(verdict);
    if (!*verdict || (*verdict)->value.empty()) return {};
    if (shadow->history.awaits_seal) result = store_base(*shadow);
    if (!failed_with(result, Errc::kFull)) LH_TRY(result);  // The seal may be in doubt.
    for (const std::string& id : std::exchange(replaced_, {}))
      LH_TRY(free_unused(records, shadow->history, id, mark_));
  }
  keeper_->exchange(std::move(shadow));
  return result;
}

// By another publisher, who needs the room, or by a remove or a load.
bool DeltaWriter::is_base_refused() {
  const Result<RecordList> found =
      records_.get_many(std::array{set_.mark(), seal_key(set_, stream_)}, 0s);
  return found.ok() && (!(*found)[0] || (*found)[0]->version != mark_ || (*found)[1]);
}

// What is left when the shadow is wanted is due again after the next set, unless that could not
// build on so long a history.
Result<> DeltaWriter::store_base(Shadow& shadow) {
  History sealed = shadow.history;
  sealed.awaits_seal = false;
  const std::vector<uint64_t> parts = sealed.parts_longer_than(set_.deltas, room_for_packs(shadow));
  const bool can_wait = !is_too_long(shadow, set_.deltas);
  Time looked = boot_time();
  const auto is_enough = [&] {
    if (can_wait && keeper_->is_wanted) return true;
    if (boot_time() < looked + kLookForRefusal) return false;
    const bool refused = is_base_refused();
    looked = boot_time();
    return refused;
  };
  std::vector<std::string> keys;
  const SomePuts puts =
      put_until(*client::Internals::core(client()), items_of(shadow, parts, keys), is_enough);
  for (size_t i = 0; i < parts.size(); ++i) {
    const std::optional<uint8_t> spare = puts.spares[i];
    spare ? note_base(sealed, parts[i], *spare) : void(replaced_.insert(set_.id));
  }
  const Result<bool> won = seal(sealed);
  if (won.ok() && *won) {
    shadow.history = std::move(sealed);
    return puts.result;
  }
  if (won.ok() || failed_with(won, Errc::kFull))
    LH_TRY(free_unused(*catalog_records_, shadow.history, set_.id));
  LH_TRY(won);
  return {};
}

// False if no reader will use the new base.
Result<bool> DeltaWriter::seal(const History& sealed) {
  Records& records = *catalog_records_;
  if (Result<bool> lasts = has_mark(records, set_, mark_); !lasts.ok() || !*lasts) return lasts;
  const std::string key = seal_key(set_, stream_);
  const Maybe<Version> won = records.put(
      key, sealed.encode(), {.retention = {.keep = true}, .if_absent = true, .wait = wait_});
  LH_TRY(won);
  if (!*won) return false;
  if (Result<bool> lasts = has_mark(records, set_, mark_); !lasts.ok() || *lasts) return lasts;
  // The set has been freed meanwhile. A seal that a load has put back has its base with it.
  LH_TRY(records.remove_up_to({&key, 1}, {&**won, 1}));
  const Maybe<Record> restored = records.get(key);
  LH_TRY(restored);
  return *restored && !(*restored)->value.empty();
}

}  // namespace leasehold::weights::delta
