// Reads the planned ranges of one set. A shard is a whole copy and the packs after it, or just the
// packs where the buffers hold an older version.
#pragma once

#include "weights/delta/history.h"
#include "weights/delta/patch.h"
#include "weights/plan.h"
#include "weights/shard_leases.h"

namespace leasehold::weights {

class SetReader {
 public:
  // A shard is read from its base if the buffers do not have what they should.
  enum class Start : uint8_t { kBuffers, kBase };

  // `in_buffers` is as in HoldOptions.
  SetReader(const Plan& plan, std::vector<delta::History> histories,
            std::optional<Version> in_buffers)
      : plan_(plan), histories_(std::move(histories)), in_buffers_(in_buffers) {}

  // The objects that it reads if the buffers hold what they should. It leases others as it must.
  std::vector<std::string> keys(Start start) const;
  bool patches() const;
  Result<> read(const ShardLeases& leases, std::span<const MutableBytes> buffers,
                size_t first) const;

 private:
  struct Job {
    size_t shard = 0;
    std::vector<Slice> slices;
    std::optional<size_t> held;  // The link that the buffers have.
    std::unique_ptr<std::byte[]> staging;
    std::vector<std::string> packs;
  };

  const delta::History& history_of(size_t shard) const {
    return histories_[plan_.places()[shard].first];
  }
  uint64_t size_of(size_t shard) const;
  std::optional<size_t> link_in_buffers(size_t shard) const;
  std::vector<std::string> packs_of(size_t shard, std::optional<size_t> held) const;
  std::string name_of(size_t shard, size_t link) const;
  // These leave in `jobs` those whose checksums were wrong.
  Result<> run_in_batches(const ShardLeases& leases, std::vector<Job>& jobs) const;
  Result<> run(const ShardLeases& leases, std::vector<Job>& jobs) const;
  uint64_t prepare(Job& job) const;  // Gives about how much memory it takes.
  bool patch(const Job& job, std::span<const delta::Pack* const> packs, delta::Codec& codec) const;

  const Plan& plan_;
  std::vector<delta::History> histories_;
  std::optional<Version> in_buffers_;
};

}  // namespace leasehold::weights
