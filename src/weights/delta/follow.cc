#include "weights/delta/follow.h"

#include "client/core/helpers.h"
#include "client/mirrors/mirror.h"
#include "weights/delta/history.h"

namespace leasehold::weights::delta {
namespace {

constexpr Runs kEverything{0, uint64_t{1} << 48};

uint64_t read_whole_bits(client::Call& call, client::Holding& pack) {
  std::vector<std::byte> first(std::min(pack.grant.size, wire::kPieceWindow));
  const Slice slice{{0, first.size()}, first};
  std::vector<client::Piece> pieces;
  client::Piece::cut(pack, {&slice, 1}, pieces);
  client::read_pieces(call, pieces);
  uint64_t bits = 0;
  if (!pieces.empty() && pieces[0].result.ok()) wire::Decoder{as_text(first)}(bits);
  return bits;
}

}  // namespace

void follow(client::Core& core, const Set& set, std::span<const PrefetchItem> shards,
            std::span<const Moves::key_type> places, const PrefetchOptions& options) {
  const uint64_t each = shards_in_a_group(set.shard_bytes);
  std::vector<PrefetchItem> packs;
  std::map<Moves::key_type, size_t> numbers;  // Of the packs, by stream and group.
  for (const auto& [stream, part] : places) {
    if (numbers.try_emplace({stream, part / each}, packs.size()).second)
      packs.push_back({pack_key(set, stream, part / each), {kEverything}});
  }
  std::vector<std::optional<uint64_t>> whole_bits(packs.size());

  PrefetchOptions of_shards = options;
  of_shards.is_coming = [&](size_t shard) -> std::optional<bool> {
    const auto [stream, part] = places[shard];
    const std::optional<uint64_t> bits = whole_bits[numbers.at({stream, part / each})];
    return bits ? std::optional((*bits >> part % each & 1) != 0) : std::nullopt;
  };
  std::optional<client::Sideline> whole_shards;
  PrefetchOptions of_packs = options;
  of_packs.on_mirrored = [&](client::Call& call, size_t pack, client::Holding& holding) {
    if (whole_bits[pack].emplace(read_whole_bits(call, holding)) != 0 && !whole_shards)
      whole_shards.emplace(core, [&] { std::ignore = prefetch(core, shards, of_shards); });
  };
  std::ignore = prefetch(core, packs, of_packs);
  for (std::optional<uint64_t>& bits : whole_bits) bits = bits.value_or(0);
  if (whole_shards) std::ignore = whole_shards->await();
}

}  // namespace leasehold::weights::delta
