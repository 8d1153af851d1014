// A small segment that outlives the processes that use it. It is a file in memory, so that clients
// read it through the production Reader. The liveness word is set as the kernel would set it.
#pragma once

#include <linux/futex.h>

#include "segment/memory.h"
#include "segment/reader.h"

namespace leasehold::sim {

class Segment final : public segment::Memory {
 public:
  Segment(const segment::Geometry& geometry, uint64_t node_id) : geometry_(geometry) {
    Fd file(memfd_create("simulated", MFD_CLOEXEC));
    LH_CHECK(ftruncate(file.get(), static_cast<off_t>(geometry.total())) == 0);
    mapping_ = map_memory(geometry.total(), PROT_READ | PROT_WRITE, MAP_SHARED, file.get());
    LH_CHECK(mapping_);
    header().magic = segment::kMagic;
    header().format = segment::kFormat;
    header().geometry = geometry;
    header().node_id = node_id;
    header().check = segment::header_check(header());
    reader_ = *segment::Reader::open(std::move(file));
  }

  std::byte* base() const override { return mapping_.get(); }
  const segment::Geometry& geometry() const override { return geometry_; }
  bool reserve(uint64_t /*offset*/, uint64_t /*length*/) override { return true; }

  segment::Header& header() const { return *at<segment::Header>(0); }
  const segment::Reader& reader() const { return *reader_; }

  void come_alive(uint64_t incarnation) const {
    ++header().boots;
    header().incarnation = incarnation;
    header().liveness.__data.__lock = 1;
  }
  void die() const { header().liveness.__data.__lock = FUTEX_OWNER_DIED; }

  std::string notes;

 private:
  segment::Geometry geometry_;
  Mapping mapping_;
  std::shared_ptr<const segment::Reader> reader_;
};

}  // namespace leasehold::sim
