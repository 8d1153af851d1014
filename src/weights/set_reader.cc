#include "weights/set_reader.h"

#include <set>

#include "base/error.h"
#include "weights/delta/workers.h"
#include "weights/object_reads.h"

namespace leasehold::weights {
namespace {

constexpr uint64_t kBatchBytes = 96 * kMiB;
constexpr uint64_t kUnknownPackBytes = 4 * kMiB;

// With `staging`, their bytes are there instead, end to end.
std::vector<Slice> redirected(std::vector<Slice> slices, std::byte* staging) {
  for (Slice& slice : slices) {
    if (staging == nullptr) break;
    slice.buffer = {staging, slice.buffer.size()};
    staging += slice.buffer.size();
  }
  return slices;
}

std::vector<Slice> with_buffers(std::vector<Slice> slices) {
  std::erase_if(slices, [](const Slice& slice) { return slice.buffer.empty(); });
  return slices;
}

}  // namespace

uint64_t SetReader::size_of(size_t shard) const {
  const auto [stream, part] = plan_.places()[shard];
  const uint64_t each = history_of(shard).shard_bytes;
  return std::min(each, plan_.contents().sizes[stream] - part * each);
}

std::optional<size_t> SetReader::link_in_buffers(size_t shard) const {
  const delta::History& history = history_of(shard);
  const std::optional<size_t> link = history.link_of(in_buffers_.value_or(0));
  return link >= history.bases[plan_.places()[shard].second].since ? link : std::nullopt;
}

std::vector<std::string> SetReader::packs_of(size_t shard, std::optional<size_t> held) const {
  const uint64_t part = plan_.places()[shard].second;
  return history_of(shard).packs_after(held.value_or(history_of(shard).bases[part].link), part);
}

std::string SetReader::name_of(size_t shard, size_t link) const {
  const auto [stream, part] = plan_.places()[shard];
  return fmt::format("{}/{}.{}", history_of(shard).links[link].set, stream, part);
}

std::vector<std::string> SetReader::keys(Start start) const {
  std::vector<std::string> keys;
  std::set<std::string> packs;
  for (size_t shard = 0; shard < plan_.shards().size(); ++shard) {
    const std::optional<size_t> held =
        start == Start::kBuffers ? link_in_buffers(shard) : std::nullopt;
    if (!held) keys.push_back(history_of(shard).whole_key(plan_.places()[shard].second));
    for (std::string& key : packs_of(shard, held)) packs.insert(std::move(key));
  }
  keys.insert(keys.end(), packs.begin(), packs.end());
  return keys;
}

bool SetReader::patches() const {
  for (size_t shard = 0; shard < plan_.shards().size(); ++shard) {
    if (link_in_buffers(shard)) return true;
  }
  return false;
}

Result<> SetReader::read(const ShardLeases& leases, std::span<const MutableBytes> buffers,
                         size_t first) const {
  Result<std::vector<std::vector<Slice>>> slices = plan_.slices(buffers, first);
  LH_TRY(slices);
  std::vector<Job> jobs;
  for (size_t shard = 0; shard < slices->size(); ++shard) {
    if (!(*slices)[shard].empty())
      jobs.push_back({shard, std::move((*slices)[shard]), link_in_buffers(shard)});
  }
  LH_TRY(run_in_batches(leases, jobs));
  for (Job& job : jobs) job.held.reset();
  LH_TRY(run_in_batches(leases, jobs));
  if (jobs.empty()) return {};
  return fail(Errc::kUnavailable,
              "the weights '{}' do not match their checksums; is something writing to the buffers?",
              histories_[0].name);
}

Result<> SetReader::run_in_batches(const ShardLeases& leases, std::vector<Job>& jobs) const {
  std::vector<Job> all = std::exchange(jobs, {});
  for (auto next = all.begin(); next != all.end();) {
    std::vector<Job> batch;
    std::set<std::string> packs;
    for (uint64_t bytes = 0; next != all.end() && bytes < kBatchBytes; ++next) {
      bytes += prepare(batch.emplace_back(std::move(*next)));
      for (const std::string& key : batch.back().packs) {
        if (packs.insert(key).second)
          bytes += leases.has(key) ? leases.of(key).grant.size : kUnknownPackBytes;
      }
    }
    LH_TRY(run(leases, batch));
    std::ranges::move(batch, std::back_inserter(jobs));
  }
  return {};
}

// The caller could write to its buffers before a part's checksum is taken, so parts are staged.
uint64_t SetReader::prepare(Job& job) const {
  job.packs = packs_of(job.shard, job.held);
  if (job.held || !in_buffers_ ||
      !delta::tiling(with_buffers(job.slices), 0, size_of(job.shard)).empty())
    return 0;
  uint64_t staged = 0;
  for (const Slice& slice : job.slices) staged += slice.buffer.size();
  job.staging = std::make_unique_for_overwrite<std::byte[]>(staged);
  return staged;
}

Result<> SetReader::run(const ShardLeases& leases, std::vector<Job>& jobs) const {
  std::vector<ObjectRead> reads;
  std::map<std::string, std::string> texts;
  for (const Job& job : jobs) {
    for (const std::string& key : job.packs) {
      const auto [text, is_new] = texts.try_emplace(key);
      if (is_new) reads.push_back({.key = key, .whole = &text->second});
    }
    if (job.held) continue;
    reads.push_back({history_of(job.shard).whole_key(plan_.places()[job.shard].second),
                     redirected(job.slices, job.staging.get())});
  }
  LH_TRY(read_objects(leases, std::move(reads)));
  std::erase_if(jobs, [](const Job& job) { return job.packs.empty() && !job.staging; });
  if (jobs.empty()) return {};

  std::map<std::string, delta::Pack> packs;
  for (auto& [key, text] : texts) {
    if (!wire::decode(std::exchange(text, {}), packs[key]))
      return fail(Errc::kInvalidArgument, "'{}' does not hold changes of weights", key);
  }
  std::vector<uint8_t> proved(jobs.size());
  const auto work = [&](size_t i, delta::Codec& codec) {
    std::vector<const delta::Pack*> own;
    for (const std::string& key : jobs[i].packs) own.push_back(&packs.at(key));
    proved[i] = patch(jobs[i], own, codec) ? 1 : 0;
    jobs[i].staging.reset();
  };
  delta::Workers(jobs.size(), jobs.size() * histories_[0].shard_bytes, work).await(jobs.size());
  std::vector<Job> failed;
  for (size_t i = 0; i < jobs.size(); ++i) {
    if (proved[i] == 0) failed.push_back(std::move(jobs[i]));
  }
  jobs = std::move(failed);
  return {};
}

bool SetReader::patch(const Job& job, std::span<const delta::Pack* const> packs,
                      delta::Codec& codec) const {
  const delta::History& history = history_of(job.shard);
  delta::Patch patch{size_of(job.shard), with_buffers(redirected(job.slices, job.staging.get()))};
  const size_t number =
      plan_.places()[job.shard].second % delta::shards_in_a_group(history.shard_bytes);
  for (const delta::Pack* pack : packs) {
    if (number >= pack->shards.size()) return false;
    patch.changes.emplace_back(pack->shards[number]);
  }
  if (job.held) patch.from = name_of(job.shard, *job.held);
  if (in_buffers_) patch.to = name_of(job.shard, history.last());
  if (!patch.apply(codec)) return false;
  const std::byte* staged = job.staging.get();
  for (const Slice& slice : job.slices) {
    if (staged == nullptr) break;
    std::copy_n(staged, slice.buffer.size(), slice.buffer.data());
    staged += slice.buffer.size();
  }
  return true;
}

}  // namespace leasehold::weights
