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

// Calls visit(runs, place among the bytes of `all`) for the parts that lie in `size` bytes `from`
// there, with offsets that count from there: a run that is cut, whole ones, and another that is
// cut.
void clip(const Runs& all, uint64_t from, uint64_t size, const auto& visit) {
  const uint64_t step = std::max(all.stride, all.length);
  const auto bytes_before = [&](uint64_t offset) {
    const uint64_t into = offset - std::min<uint64_t>(offset, all.offset);
    return std::min(into / step * all.length + std::min(into % step, all.length),
                    all.count * all.length);
  };
  for (uint64_t at = bytes_before(from), end = bytes_before(from + size); at < end;) {
    const uint64_t length = std::min(all.length - at % all.length, end - at);
    const uint64_t count = length == all.length ? (end - at) / length : 1;
    const uint64_t offset = all.offset + at / all.length * step + at % all.length - from;
    visit(Runs{static_cast<int64_t>(offset), length, count > 1 ? step : 0, count}, at);
    at += length * count;
  }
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
    PrefetchItem shard{set.shard(stream, part)};
    std::vector<Source> own;
    for (const size_t i : sources) {
      clip(ranges[i].runs, part * set.shard_bytes, set.shard_bytes, [&](Runs runs, uint64_t at) {
        shard.runs.push_back(runs);
        own.push_back({i, at});
      });
    }
    if (own.empty()) continue;
    plan.shards_.push_back(std::move(shard));
    plan.places_.emplace_back(stream, part);
    plan.sources_.push_back(std::move(own));
  }
  plan.contents_ = std::move(contents);
  plan.ranges_ = std::move(ranges);
  return plan;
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
  const auto asked = [&](const Source& source) {
    return source.range >= first && source.range - first < buffers.size();
  };
  std::vector<std::vector<Slice>> slices(shards_.size());
  for (size_t shard = 0; shard < shards_.size(); ++shard) {
    if (std::ranges::none_of(sources_[shard], asked)) continue;
    for (size_t i = 0; i < sources_[shard].size(); ++i) {
      const Source& source = sources_[shard][i];
      Slice& slice = slices[shard].emplace_back(Slice{shards_[shard].runs[i]});
      if (asked(source))
        slice.buffer = buffers[source.range - first].subspan(source.offset,
                                                             slice.runs.length * slice.runs.count);
    }
  }
  return slices;
}

}  // namespace leasehold::weights
