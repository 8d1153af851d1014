#include "weights/delta/bases.h"

#include <charconv>
#include <set>

#include "base/clock.h"
#include "base/error.h"

namespace leasehold::weights::delta {
namespace {

struct WholeShard {
  static std::optional<WholeShard> of_key(const std::string& name, std::string_view key) {
    key.remove_prefix(Set::shards_of(name).size());
    WholeShard shard{key.substr(0, key.find('/'))};
    const char* at = key.begin() + shard.set.size();
    for (uint64_t* number : {&shard.stream, &shard.part}) {
      if (at == key.end()) return std::nullopt;
      const std::from_chars_result read = std::from_chars(at + 1, key.end(), *number);
      if (read.ec != std::errc()) return std::nullopt;
      at = read.ptr;
    }
    return shard;
  }

  bool is_used_by(const History& history) const {
    return part < history.bases.size() && history.links[history.bases[part].link].set == set;
  }

  std::string_view set;
  uint64_t stream = 0;
  uint64_t part = 0;
};

Error malformed(const Set& set) {
  return fail(Errc::kInvalidArgument, "the history of the weights '{}' is malformed", set.name);
}

Result<> follow_seals(Records& records, const Set& set, std::vector<History>& histories) {
  std::vector<size_t> streams;
  std::vector<std::string> keys;
  for (const History& history : histories) {
    if (history.awaits_seal) keys.push_back(seal_key(set, streams.emplace_back(history.stream)));
  }
  if (keys.empty()) return {};
  const Result<RecordList> seals = records.get_many(keys, 0s);
  LH_TRY(seals);
  for (size_t i = 0; i < streams.size(); ++i) {
    if (!(*seals)[i] || (*seals)[i]->value.empty()) continue;
    std::optional<History> sealed = History::decode((*seals)[i]->value, set, streams[i]);
    if (!sealed) return malformed(set);
    histories[streams[i]] = *std::move(sealed);
  }
  return {};
}

}  // namespace

Maybe<std::vector<History>> read_histories(Records& records, const Manifest& manifest) {
  const Set& set = manifest.set;
  const size_t streams = set.sizes.size() - (manifest.index ? 0 : 1);
  std::vector<std::string> texts(streams);
  if (!set.needs.empty()) {
    const Maybe<Record> record = records.get(history_key(set));
    LH_TRY(record);
    if (!*record) return {};
    if (!wire::decode((*record)->value, texts) || texts.size() != streams) return malformed(set);
  }
  std::vector<History> histories;
  for (const std::string& text : texts) {
    std::optional<History> history = text.empty() ? History::of_whole(manifest, histories.size())
                                                  : History::decode(text, set, histories.size());
    if (!history) return malformed(set);
    histories.push_back(*std::move(history));
  }
  LH_TRY(follow_seals(records, set, histories));
  return std::optional(std::move(histories));
}

Result<> free_unused(Records& records, const History& history, const std::string& id,
                     std::optional<Version> mark) {
  const Result<KeyList> listed =
      records.list(fmt::format("{}{}.", Set{history.name, id}.prefix(), history.stream));
  LH_TRY(listed);
  KeyList unused;
  for (size_t i = 0; i < listed->keys.size(); ++i) {
    const std::optional<WholeShard> shard = WholeShard::of_key(history.name, listed->keys[i]);
    if (!shard || shard->is_used_by(history)) continue;
    unused.keys.push_back(listed->keys[i]);
    unused.versions.push_back(listed->versions[i]);
  }
  if (unused.keys.empty()) return {};
  const Result<bool> holds =
      mark ? has_mark(records, {history.name, history.links.back().set}, *mark) : true;
  LH_TRY(holds);
  if (*holds) LH_TRY(records.remove_up_to(unused.keys, unused.versions));
  return {};
}

Result<bool> has_mark(Records& records, const Set& set, Version mark) {
  const Maybe<Record> now = records.get(set.mark());
  LH_TRY(now);
  return *now && (*now)->version == mark;
}

Result<> free_leftover_bases(Records& records, const Manifest& current, std::span<const Set> sets,
                             std::span<const std::string> keys) {
  const Set& set = current.set;
  if (set.needs.empty()) return {};
  Maybe<std::vector<History>> found = read_histories(records, current);
  LH_TRY(found);
  if (!*found) return {};
  std::vector<History>& histories = **found;
  for (const History& history : histories) {
    const PutOptions once{.retention = {.keep = true}, .if_absent = true};
    if (history.awaits_seal) LH_TRY(records.put(seal_key(set, history.stream), "", once));
  }
  LH_TRY(follow_seals(records, set, histories));
  // Another set may have a history of its own in those that it needs.
  std::set<std::string, std::less<>> own(set.needs.begin(), set.needs.end());
  for (const Set& other : sets) {
    if (other.id == set.id || std::ranges::count(set.needs, other.id) > 0) continue;
    for (const std::string& id : other.needs) own.erase(id);
  }
  own.insert(set.id);
  std::vector<std::string> unused;
  for (const std::string& key : keys) {
    const std::optional<WholeShard> shard = WholeShard::of_key(set.name, key);
    if (shard && own.contains(shard->set) && shard->stream < histories.size() &&
        !shard->is_used_by(histories[shard->stream]))
      unused.push_back(key);
  }
  if (!unused.empty()) LH_TRY(records.remove_many(unused));
  return {};
}

}  // namespace leasehold::weights::delta
