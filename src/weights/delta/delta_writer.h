// Writes one stream as its changes from the set before. A shard that has mostly changed is stored
// whole, and so is every shard if the writer has no shadow of that set.
//
// Invariant: the keeper has a shadow only while it equals the stream that its history describes.
#pragma once

#include <set>

#include "weights/delta/shadow.h"
#include "weights/stream_writer.h"

namespace leasehold::weights::delta {

class DeltaWriter final : public StreamWriter {
 public:
  DeltaWriter(std::shared_ptr<Records> records, Set set, size_t stream, Duration wait,
              std::shared_ptr<ShadowKeeper> keeper);

  Result<std::string> receipt() override;
  Result<> finish() override;
  bool owes_base() const override { return owes_base_; }

 private:
  struct Encoded {
    uint64_t whole = 0;
    std::string pack;
  };

  // The units that it is sent are groups of shards.
  Result<> send(std::span<const std::vector<Bytes>> groups) override;
  Result<> read_sent(uint64_t group, uint64_t offset, MutableBytes buffer) const override;

  Result<> take_shadow();
  Result<bool> can_build_on(const Shadow& shadow) const;
  Result<> put_packs(uint64_t first, std::span<Encoded> groups);
  Result<> put_whole_shards(uint64_t first, std::span<const Encoded> groups);
  std::vector<PutItem> items_of(const Shadow& shadow, std::span<const uint64_t> parts,
                                std::vector<std::string>& keys) const;
  // Makes this set's copy of the part its base in `history`.
  void note_base(History& history, uint64_t part, uint8_t spare);
  bool is_base_refused();
  Result<> store_base(Shadow& shadow);
  Result<bool> seal(const History& sealed);

  std::shared_ptr<Records> catalog_records_;
  std::shared_ptr<ShadowKeeper> keeper_;
  std::unique_ptr<Shadow> shadow_;  // From the first group until the receipt.
  uint64_t old_size_ = 0;
  Version mark_ = 0;                // Of the set's mark, before it was published.
  std::set<std::string> replaced_;  // The sets with copies of shards that this one stores anew.
  std::string receipt_;
  bool owes_base_ = false;
};

}  // namespace leasehold::weights::delta
