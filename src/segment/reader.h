// A read-only mapping of a segment, as a same-host client or the fetch server has it.
#pragma once

#include <memory>
#include <span>

#include "base/fd.h"
#include "leasehold/result.h"
#include "segment/layout.h"

namespace leasehold::segment {

// Maps `size` bytes of a segment file at an address where its huge pages can be used.
Mapping map_segment(int fd, uint64_t size, int protection);

// Reads a segment file's header, and checks it and the file's length.
Result<> read_header(int fd, Header& header);
uint32_t header_check(const Header& header);

// Extents side by side. Each takes one of the process's mappings, of which joins may have an
// eighth.
struct Unjoin {
  size_t size = 0;
  size_t extents = 0;
  void operator()(std::byte* base) const;
};
using Joined = std::unique_ptr<std::byte, Unjoin>;

class Reader {
 public:
  static Result<std::shared_ptr<const Reader>> open(Fd file);

  const std::byte* base() const { return mapping_.get(); }
  const Geometry& geometry() const { return geometry_; }

  // For a client, whose later mlockall() would fill every hole that it can read. From then on,
  // nothing past the arena can be read but through stamp().
  void hide_tables() const;

  // Whether that process still runs. A mapping outlives its node with every old byte intact.
  bool alive(uint64_t incarnation) const;
  // Reads a stamp, after all the reads that come before it in program order.
  uint32_t stamp(uint64_t offset) const;
  // Null unless they are few, meet at page boundaries, and fit in that share. The value starts at
  // the first extent's offset within its page.
  Joined join(std::span<const Extent> extents) const;

 private:
  Fd file_;
  Geometry geometry_;
  Mapping mapping_;
  mutable std::array<std::atomic<uint64_t>, kShards> hidden_from_{};  // In its slots, or 0.
};

}  // namespace leasehold::segment
