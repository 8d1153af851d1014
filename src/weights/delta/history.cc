#include "weights/delta/history.h"

#include <fmt/core.h>
#include <zstd.h>

#include <set>

namespace leasehold::weights::delta {
namespace {

constexpr uint64_t kLongestHistory = kGiB;

bool exceed(std::span<const Link> links, uint64_t deltas, uint64_t bytes) {
  uint64_t total = 0;
  for (const Link& link : links) total += link.pack_bytes;
  return links.size() > deltas || total > bytes;
}

size_t oldest_base(const History& history) {
  size_t oldest = history.last();
  for (const Base& base : history.bases) oldest = std::min<size_t>(oldest, base.link);
  return oldest;
}

bool is_whole(const History& history) {
  for (size_t part = 0; part < history.bases.size(); ++part) {
    const Base& base = history.bases[part];
    if (base.since > base.link || base.link > history.last()) return false;
    for (const Link& link : std::span(history.links).subspan(base.since + 1)) {
      if (part / shards_in_a_group(history.shard_bytes) >= link.pack_spares.size()) return false;
    }
  }
  return true;
}

}  // namespace

std::string pack_key(const Set& set, size_t stream, uint64_t group) {
  return fmt::format("{}{}/{}.d{}", Set::shards_of(set.name), set.id, stream, group);
}

std::string history_key(const Set& set) { return Set::shards_of(set.name) + set.id + "/history"; }

std::string seal_key(const Set& set, size_t stream) {
  return fmt::format("{}{}/{}.seal", Set::shards_of(set.name), set.id, stream);
}

History History::of_whole(const Manifest& manifest, size_t stream) {
  const Set& set = manifest.set;
  History history{set.name, stream, set.shard_bytes, {{set.id}}};
  history.bases.resize(divide_up(set.sizes[stream], set.shard_bytes));
  const auto end = manifest.moves.lower_bound({stream, history.bases.size()});
  for (auto moved = manifest.moves.lower_bound({stream, 0}); moved != end; ++moved)
    history.bases[moved->first.second].spare = moved->second;
  return history;
}

std::optional<History> History::decode(std::string_view text, const Set& set, size_t stream) {
  const uint64_t size = ZSTD_getFrameContentSize(text.data(), text.size());
  if (size > kLongestHistory) return std::nullopt;
  std::string plain(size, '\0');
  History history{set.name, stream, set.shard_bytes};
  const bool sound = ZSTD_decompress(plain.data(), size, text.data(), text.size()) == size &&
                     wire::decode(plain, history) && !history.links.empty() &&
                     history.links.back().set == set.id &&
                     history.bases.size() == divide_up(set.sizes[stream], set.shard_bytes);
  return sound && is_whole(history) ? std::optional(std::move(history)) : std::nullopt;
}

std::string History::encode() const {
  const std::string plain = wire::encode(*this);
  std::string text(ZSTD_compressBound(plain.size()), '\0');
  text.resize(ZSTD_compress(text.data(), text.size(), plain.data(), plain.size(), 1));
  return text;
}

std::optional<size_t> History::link_of(Version older) const {
  const size_t link = std::ranges::find(links, older, &Link::version) - links.begin();
  return link < last() ? std::optional(link) : std::nullopt;
}

std::string History::whole_key(uint64_t part) const {
  const Base& base = bases[part];
  return spare_key(Set{name, links[base.link].set}.shard(stream, part), base.spare);
}

std::vector<std::string> History::packs_after(size_t link, uint64_t part) const {
  const uint64_t group = part / shards_in_a_group(shard_bytes);
  std::vector<std::string> keys;
  for (const Link& each : std::span(links).subspan(link + 1))
    keys.push_back(spare_key(pack_key({name, each.set}, stream, group), each.pack_spares[group]));
  return keys;
}

std::vector<std::string> History::keys() const {
  std::set<std::string> all;
  for (size_t part = 0; part < bases.size(); ++part) {
    all.insert(whole_key(part));
    for (std::string& key : packs_after(bases[part].link, part)) all.insert(std::move(key));
  }
  return {all.begin(), all.end()};
}

bool History::is_longer_than(uint64_t deltas, uint64_t bytes) const {
  return exceed(std::span(links).subspan(oldest_base(*this) + 1), deltas, bytes);
}

std::vector<uint64_t> History::parts_longer_than(uint64_t deltas, uint64_t bytes) const {
  std::vector<uint64_t> parts;
  for (size_t link = 0; exceed(std::span(links).subspan(link + 1), deltas, bytes); ++link) {
    for (uint64_t part = 0; part < bases.size(); ++part) {
      if (bases[part].link == link) parts.push_back(part);
    }
  }
  return parts;
}

void History::trim(uint64_t deltas, uint64_t bytes) {
  size_t first = last();
  for (const Base& base : bases) first = std::min<size_t>(first, base.since);
  const size_t needed = oldest_base(*this);
  while (first < needed && exceed(std::span(links).subspan(first + 1), deltas, bytes)) ++first;
  links.erase(links.begin(), links.begin() + static_cast<ptrdiff_t>(first));
  for (Base& base : bases) {
    base.link -= first;
    base.since -= std::min<size_t>(base.since, first);
  }
}

}  // namespace leasehold::weights::delta
