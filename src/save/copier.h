// One worker's copying of a snapshot's values into a save, through a buffer of a fixed size.
#pragma once

#include "client/reads/read.h"
#include "save/file.h"
#include "save/snapshot.h"

namespace leasehold::save {

class Copier {
 public:
  Copier(client::Core& core, Snapshot& snapshot, FileWriter& file, std::atomic<uint64_t>& copied)
      : core_(core), snapshot_(snapshot), file_(file), copied_(copied) {}

  // Adds an entry for each that is not evicted meanwhile.
  Result<> copy(std::span<Sighting> sightings, Entries& entries);

 private:
  struct Range {
    Sighting* of;
    uint64_t offset;
    MutableBytes buffer;
  };

  Result<> flush();
  // It leaves no holding if the object has been evicted.
  Result<> read_again(const Range& range, client::RangeRead failed);

  client::Core& core_;
  Snapshot& snapshot_;
  FileWriter& file_;
  std::atomic<uint64_t>& copied_;
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  std::unique_ptr<std::byte[]> buffer_ = std::make_unique_for_overwrite<std::byte[]>(kBufferSize);
  std::vector<Range> ranges_;  // End to end, in the buffer.
  uint64_t filled_ = 0;
  uint64_t offset_ = 0;  // Of the buffer, in the file.
};

}  // namespace leasehold::save
