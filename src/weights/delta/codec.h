// Turns one block of a stream into its next version, bit for bit. No I/O.
//
// A block is taken for 16-bit lanes, whatever it holds. Training moves few of them, and most of
// those to a neighbouring value, so the gaps between them and their differences compress well.
// Nothing carries from one byte to the next, since a reader may have only one of a lane's.
#pragma once

#include <memory>
#include <optional>

#include "base/units.h"
#include "weights/delta/scan.h"
#include "wire/codec.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace leasehold::weights::delta {

inline constexpr uint64_t kBlockBytes = 256 * kKiB;  // It stays in a core's cache.

// The CRC-64 of the bytes that gave `so_far`, followed by `bytes`.
uint64_t checksum(Bytes bytes, uint64_t so_far = 0);

struct Change {
  static Change replacing_with(Bytes block);
  uint64_t size() const { return gaps.size() + narrow.size() + wide.size() + ending.size(); }

  uint64_t result = 0;  // The block's checksum once it has been changed.
  // For each lane that has changed, how many before it have not: bytes to add up, of which the last
  // is under 255. They are a Zstandard frame unless that would gain little.
  std::string gaps;
  bool gaps_are_plain = false;
  // Frames of what to add to each such lane's first byte. After a 0, `wide` has it for both bytes.
  std::string narrow;
  std::string wide;
  std::string ending;  // It replaces the block's last bytes: an odd one, or all.
  LH_FIELDS(m.result, m.gaps, m.gaps_are_plain, m.narrow, m.wide, m.ending)
};

// One thread's.
class Codec {
 public:
  explicit Codec(Scanner scanner = scanners().front());

  // Makes `old` equal to `fresh`. Gives nothing if so much changed that the block is better sent.
  std::optional<Change> update(std::byte* old, Bytes fresh);
  // The block is the parts, end to end. False if the change is malformed. It checks no result.
  bool apply(const Change& change, std::span<const MutableBytes> block);

 private:
  // Into that many places and steps. Meanwhile `block` comes to the cache.
  std::optional<size_t> decode(const Change& change, const std::byte* block);
  std::string compress(const uint8_t* bytes, size_t size);
  std::optional<size_t> expand(const std::string& frame, std::vector<uint8_t>& to);

  Scanner scan_;
  std::unique_ptr<ZSTD_CCtx_s, size_t (*)(ZSTD_CCtx_s*)> compressor_;
  std::unique_ptr<ZSTD_DCtx_s, size_t (*)(ZSTD_DCtx_s*)> expander_;
  std::vector<uint16_t> lanes_;
  std::vector<uint16_t> steps_;
  std::vector<uint8_t> gaps_;
  std::vector<uint8_t> narrow_;
  std::vector<uint8_t> wide_;
  std::vector<uint32_t> places_;
};

}  // namespace leasehold::weights::delta
