#include "weights/delta/bases.h"

#include <charconv>

#include "base/clock.h"
#include "base/error.h"

namespace leasehold::weights::delta {
namespace {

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

Result<> free_unused(Records& records, const History& history, const std::string& id) {
  const std::string prefix =
      fmt::format("{}{}/{}.", Set::shards_of(history.name), id, history.stream);
  Result<KeyList> listed = records.list(prefix);
  LH_TRY(listed);
  std::erase_if(listed->keys, [&](const std::string& key) {
    uint64_t part = 0;
    const bool is_shard =
        std::from_chars(&key[prefix.size()], key.data() + key.size(), part).ec == std::errc();
    return !is_shard ||
           (part < history.bases.size() && history.links[history.bases[part].link].set == id);
  });
  if (!listed->keys.empty()) LH_TRY(records.remove_many(listed->keys));
  return {};
}

Result<> refuse_unsealed_bases(Records& records, const Manifest& manifest) {
  const Set& set = manifest.set;
  if (set.needs.empty()) return {};
  Maybe<std::vector<History>> histories = read_histories(records, manifest);
  LH_TRY(histories);
  for (const History& history : std::move(*histories).value_or(std::vector<History>())) {
    if (!history.awaits_seal) continue;
    const std::string key = seal_key(set, history.stream);
    const Maybe<Version> put =
        records.put(key, "", {.retention = {.keep = true}, .if_absent = true});
    if (!failed_with(put, Errc::kFull)) LH_TRY(put);
    const Maybe<Record> seal = records.get(key);
    LH_TRY(seal);
    if (*seal && (*seal)->value.empty()) LH_TRY(free_unused(records, history, set.id));
  }
  return {};
}

}  // namespace leasehold::weights::delta
