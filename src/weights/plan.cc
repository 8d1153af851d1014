#include "weights/plan.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "wire/runs.h"

namespace leasehold::weights {
namespace {

uint64_t end_of(const Runs& runs) {
  return runs.offset + (runs.count - 1) * runs.stride + runs.length;
}

bool any_overlap(std::span<const MutableBytes> buffers) {
  std::vector sorted(buffers.begin(), buffers.end());
  std::erase_if(sorted, [](MutableBytes buffer) { return buffer.empty(); });
  std::ranges::sort(sorted, {}, &MutableBytes::data);
  return std::ranges::adjacent_find(sorted, [](MutableBytes low, MutableBytes high) {
           return std::less()(high.data(), low.data() + low.size());
         }) != sorted.end();
}

}  // namespace

Result<Plan> Plan::make(const Set& set, Contents contents, std::vector<Range> ranges) {
  using Place = std::tuple<double, size_t, uint64_t>;  // How far through its stream; which; part.
  std::map<Place, std::vector<size_t>> wanted;
  for (size_t i = 0; i < ranges.size(); ++i) {
    const auto& [stream, runs] = ranges[i];
    if (runs.length == 0 || runs.count == 0) continue;
    if (!wire::well_formed(runs))
      return fail(Errc::kInvalidArgument, "the runs of range {} overlap, or are too large", i);
    if (stream >= contents.sizes.size() || runs.offset < 0 || end_of(runs) > set.sizes[stream])
      return fail(Errc::kInvalidArgument, "range {} is outside the weights '{}'", i, set.name);
    for (uint64_t part = runs.offset / set.shard_bytes; part * set.shard_bytes < end_of(runs);
         ++part) {
      const double share = static_cast<double>(part + 1) / static_cast<double>(set.sizes[stream]);
      wanted[{share, stream, part}].push_back(i);
    }
  }
  Plan plan;
  for (auto& [place, sources] : wanted) {
    const auto [share, stream, part] = place;
    PrefetchItem& shard = plan.shards_.emplace_back(PrefetchItem{set.shard(stream, part)});
    for (const size_t i : sources)
      shard.runs.emplace_back(ranges[i].runs).offset -=
          static_cast<int64_t>(part * set.shard_bytes);
    plan.places_.emplace_back(stream, part);
    plan.sources_.push_back(std::move(sources));
  }
  plan.contents_ = std::move(contents);
  plan.ranges_ = std::move(ranges);
  return plan;
}

std::vector<std::string> Plan::keys(const Manifest& manifest) const {
  std::vector<std::string> keys;
  keys.reserve(places_.size());
  for (const Moves::key_type& place : places_)
    keys.push_back(stored_key(manifest.set, manifest.moves, place));
  return keys;
}

Result<std::vector<std::vector<Slice>>> Plan::slices(std::span<const MutableBytes> buffers,
                                                     size_t first) const {
  if (first > ranges_.size() || buffers.size() > ranges_.size() - first)
    return fail(Errc::kInvalidArgument, "only {} ranges were chosen", ranges_.size());
  for (size_t i = 0; i < buffers.size(); ++i) {
    const Runs& runs = ranges_[first + i].runs;
    if (buffers[i].size() != runs.length * runs.count) {
      return fail(Errc::kInvalidArgument, "range {} needs a buffer of {} bytes, not {}", first + i,
                  runs.length * runs.count, buffers[i].size());
    }
  }
  if (any_overlap(buffers)) return Error{Errc::kInvalidArgument, "two of the buffers overlap"};
  const auto asked = [&](size_t range) { return range >= first && range - first < buffers.size(); };
  std::vector<std::vector<Slice>> slices(shards_.size());
  for (size_t shard = 0; shard < shards_.size(); ++shard) {
    if (std::ranges::none_of(sources_[shard], asked)) continue;
    for (size_t i = 0; i < sources_[shard].size(); ++i) {
      const size_t range = sources_[shard][i];
      slices[shard].push_back(
          {shards_[shard].runs[i], asked(range) ? buffers[range - first] : MutableBytes()});
    }
  }
  return slices;
}

}  // namespace leasehold::weights
