#include "weights/set.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <charconv>

#include "base/clock.h"
#include "base/units.h"

namespace leasehold::weights {
namespace {

constexpr std::string_view kFirstFormat = R"(["leasehold.weights/1", )";
constexpr std::string_view kFormat = R"(["leasehold.weights/2", )";
// With a ttl, the shards outlast the mark by this much, which is more than clocks may differ.
constexpr Duration kTtlMargin = 2s;

// Reads the records, which release 0.1 wrote with Python's json.dumps. That allows NaN and lone
// surrogates, so a JSON parser would refuse some.
struct Scanner {
  bool skip(std::string_view expected) {
    const bool found = rest.starts_with(expected);
    if (found) rest.remove_prefix(expected.size());
    return found;
  }
  bool number(uint64_t& to) {
    const auto [end, error] = std::from_chars(rest.data(), rest.data() + rest.size(), to);
    rest.remove_prefix(end - rest.data());
    return error == std::errc();
  }
  // Escapes stay as they are.
  bool string(std::string& to) {
    if (!skip("\"")) return false;
    size_t end = 0;
    while (end < rest.size() && rest[end] != '"') end += rest[end] == '\\' ? 2 : 1;
    if (end >= rest.size()) return false;
    to = rest.substr(0, end);
    rest.remove_prefix(end + 1);
    return true;
  }
  bool set(std::string_view name, Set& to) {
    if (!(skip("[") && string(to.name) && skip(", ") && string(to.id) && skip(", ") &&
          number(to.shard_bytes) && to.shard_bytes > 0 && skip(", [")))
      return false;
    to.name = name;
    for (uint64_t shards = 0; !skip("]"); skip(", ")) {
      if (!number(to.sizes.emplace_back())) return false;
      shards += std::min(to.sizes.back() / to.shard_bytes, kMostShards);
      if (shards >= kMostShards) return false;
    }
    uint64_t ttl = 0;
    if (skip(", ") && !number(ttl)) return false;
    to.ttl = Duration(ttl);
    to.is_open = skip(", open");
    if (skip(", deltas ") && !(number(to.deltas) && skip(" after ") && number(to.follows)))
      return false;
    while (skip(" ")) {
      if (!string(to.needs.emplace_back())) return false;
    }
    return skip("]");
  }
  bool moves(Moves& to) {
    if (!skip("\"")) return false;
    for (uint64_t stream = 0, part = 0, spare = 0; !skip("\""); to[{stream, part}] = spare) {
      if (!(number(stream) && skip(".") && number(part) && skip("~") && number(spare) && skip(" ")))
        return false;
    }
    return true;
  }
  // The last element of a manifest or a verdict: the moves, or the index of release 0.1.
  bool ending(Manifest& to) {
    if (!skip(", ") || !rest.ends_with(']')) return false;
    rest.remove_suffix(1);
    if (!rest.starts_with('[')) return moves(to.moves) && !to.set.sizes.empty();
    to.index = rest;
    return true;
  }

  std::string_view rest;
};

std::string text_of(const Moves& moves) {
  std::string text = "\"";
  for (const auto& [shard, spare] : moves)
    text += fmt::format("{}.{}~{} ", shard.first, shard.second, spare);
  return text + "\"";
}

}  // namespace

std::string spare_key(std::string_view key, uint8_t number) {
  return number == 0 ? std::string(key) : fmt::format("{}~{}", key, number);
}

std::optional<Set> Set::decode(std::string_view name, std::string_view record) {
  Set set;
  return Scanner{record}.set(name, set) ? std::optional(std::move(set)) : std::nullopt;
}

// Its key has the name.
std::string Set::encode() const {
  std::string lineage = deltas > 0 ? fmt::format(", deltas {} after {}", deltas, follows) : "";
  for (const std::string& other : needs) lineage += fmt::format(R"( "{}")", other);
  return fmt::format(R"(["", "{}", {}, [{}], {}{}{}])", id, shard_bytes, absl::StrJoin(sizes, ", "),
                     ttl.count(), is_open ? ", open" : "", lineage);
}

std::string Set::shard(size_t stream, uint64_t part) const {
  return fmt::format("{}{}.{}", prefix(), stream, part);
}

std::vector<std::string> Set::shards(size_t stream) const {
  std::vector<std::string> keys(divide_up(sizes[stream], shard_bytes));
  for (size_t part = 0; part < keys.size(); ++part) keys[part] = shard(stream, part);
  return keys;
}

std::vector<std::string> Set::shards_and_spares(size_t stream) const {
  std::vector<std::string> keys;
  for (const std::string& key : shards(stream)) {
    for (uint8_t i = 0; i <= kSpareKeys; ++i) keys.push_back(spare_key(key, i));
  }
  std::erase_if(keys, [](const std::string& key) { return key.size() > kMaxKeySize; });
  return keys;
}

PutOptions Set::put_options(Duration wait) const {
  return {.retention = {.keep = true, .ttl = ttl > 0s ? ttl + kTtlMargin : 0s}, .wait = wait};
}

std::string stored_key(const Set& set, const Moves& moves, Moves::key_type shard) {
  const auto moved = moves.find(shard);
  return spare_key(set.shard(shard.first, shard.second), moved == moves.end() ? 0 : moved->second);
}

bool Receipt::decode(std::string_view text, Set& set, size_t stream, Moves& moves) {
  Scanner in{text};
  uint64_t size = 0;
  if (!(in.skip(fmt::format("{} {} ", set.id, stream)) && in.number(size))) return false;
  if (set.is_open) set.sizes[stream] = size;
  return in.moves(moves);
}

std::string Receipt::encode(const Set& set, size_t stream, const Moves& moves,
                            std::string_view history) {
  return fmt::format("{} {} {}{}{}", set.id, stream, set.sizes[stream], text_of(moves),
                     absl::Base64Escape(std::string(history)));
}

std::string Receipt::history_in(std::string_view text) {
  std::string history;
  const std::string escaped(text.substr(text.rfind('"') + 1));
  return absl::Base64Unescape(escaped, &history) ? history : escaped;
}

std::optional<Manifest> Manifest::decode(std::string_view name, std::string_view text,
                                         Version version) {
  Manifest manifest{version};
  Scanner in{text};
  const bool read = (in.skip(kFormat) || in.skip(kFirstFormat)) && in.set(name, manifest.set) &&
                    in.ending(manifest);
  return read ? std::optional(std::move(manifest)) : std::nullopt;
}

std::string Manifest::encode() const {
  return fmt::format("{}{}, {}]", kFormat, set.encode(), text_of(moves));
}

std::optional<Manifest> Manifest::of_verdict(const Set& set, std::string_view verdict) {
  Manifest manifest{.set = set};
  Scanner in{verdict};
  const bool read = in.skip("[") && in.number(manifest.version) &&
                    (!in.skip(" of ") || in.set(set.name, manifest.set = {})) &&
                    in.ending(manifest);
  return read ? std::optional(std::move(manifest)) : std::nullopt;
}

std::string Manifest::verdict() const {
  return fmt::format("[{} of {}, {}]", version, set.encode(), index ? *index : text_of(moves));
}

std::vector<std::string> Manifest::index_keys() const {
  std::vector<std::string> keys;
  for (uint64_t part = 0; !index && part * set.shard_bytes < set.sizes.back(); ++part)
    keys.push_back(stored_key(set, moves, {set.sizes.size() - 1, part}));
  return keys;
}

std::string Announcement::key(const std::string& name, Version follows) {
  return fmt::format("{}/.after/{}", name, follows);
}

std::optional<Announcement> Announcement::decode(std::string_view name, std::string_view text) {
  Announcement announcement;
  Scanner in{text};
  if (!in.set(name, announcement.set) || announcement.set.sizes.empty()) return std::nullopt;
  announcement.busy_hosts = absl::StrSplit(std::string(in.rest), '\n', absl::SkipEmpty());
  return announcement;
}

std::string Announcement::encode() const {
  return set.encode() + "\n" + absl::StrJoin(busy_hosts, "\n");
}

}  // namespace leasehold::weights
