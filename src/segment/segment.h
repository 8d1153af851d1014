// The shared-memory file of a node. One process at a time owns it, and a segment that cannot be
// used as it is gets refused with the cause, never wiped.
#pragma once

#include <future>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "leasehold/result.h"
#include "segment/memory.h"
#include "segment/read_only.h"
#include "segment/reader.h"
#include "segment/write_back.h"

namespace leasehold::segment {

inline constexpr int kMadviseCollapse = 25;  // MADV_COLLAPSE, which older C libraries do not name.

class Segment final : public Memory {
 public:
  // Opens or makes the segment at `path`, under a new incarnation. An empty path makes an unnamed
  // one in /dev/shm. An older one is migrated only once its new parts have room.
  static Result<std::unique_ptr<Segment>> open(const std::string& path, const Geometry& geometry,
                                               bool with_notes = false);
  // Frees the pages of the segment at `path`, even if clients still map them, and unlinks it.
  static Result<> wipe(const std::string& path);
  ~Segment() override;

  std::byte* base() const override { return mapping_.get(); }
  const Geometry& geometry() const override { return geometry_; }
  bool reserve(uint64_t offset, uint64_t length) override;
  bool out_of_space() const override { return out_of_space_; }
  SealSum* seal_sum(uint32_t shard) const override { return witness_.sum_of(shard); }

  const Header& header() const { return *at<Header>(0); }
  // Bytes that the node keeps beside its objects. A kill leaves the old ones or the new.
  Result<std::string> notes() const;
  Result<> replace_notes(std::string_view notes);
  // Frees every page that has none of those bytes, even if clients still map it.
  void free_all_but(std::vector<Extent> kept);
  // Unless sealed(), the node's own user and root can reopen this for writing.
  Result<Fd> open_read_only() const;
  // Whether the next process would find it: its path still leads to this very file.
  bool is_at_its_path() const;
  WriteBack& write_back() { return write_back_; }
  bool sealed() const { return sealed_.has_value(); }

 private:
  Result<> attach(bool with_notes);
  Result<> format();
  Result<> migrate(bool with_notes);
  bool reserve_notes(uint64_t size);
  bool reserve_seals();
  Result<> set_length();
  Result<> reserve_fixed_parts();
  void reserve_typical_tables();
  bool allocate(uint64_t offset, uint64_t length);
  bool reserve_huge(uint64_t offset, uint64_t length, std::atomic<uint64_t>* refused = nullptr);
  void come_alive();

  std::string path_;
  Fd file_;
  WriteBack write_back_{file_};
  Witness witness_;
  std::optional<ReadOnlyFile> sealed_;
  Geometry geometry_;
  Mapping mapping_;
  uint64_t notes_room_ = 0;
  std::atomic<bool> out_of_space_ = false;
  std::atomic<Time> next_complaint_{};
  std::promise<void> stopping_;
  std::thread liveness_holder_;
};

}  // namespace leasehold::segment
