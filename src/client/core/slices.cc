#include "base/error.h"
#include "client/core/stopwatch.h"
#include "client/mirrors/mirror.h"
#include "wire/runs.h"

namespace leasehold {
namespace {

// The end of the run that has the byte at `offset`, or else `offset`.
uint64_t end_of_run_at(const Runs& runs, uint64_t offset) {
  uint64_t end = offset;
  wire::for_each_run(runs, offset, offset + 1, [&](uint64_t, uint64_t packed, uint64_t) {
    end = offset + runs.length - packed % runs.length;
  });
  return end;
}

// Whole chunks were read for their checksums, but only what the slices cover has reached the
// caller.
void note_reads(client::Holding& holding, std::vector<Runs>& all) {
  std::ranges::sort(all, {}, &Runs::offset);
  uint64_t end = holding.read_up_to();
  for (uint64_t before = UINT64_MAX;
       std::exchange(before, end) != end && end < holding.grant.size;) {
    for (const Runs& runs : all) end = end_of_run_at(runs, end);
  }
  holding.note_read(0, std::min(end, holding.grant.size));
}

}  // namespace

Result<> Client::read_slices(std::span<const SliceItem> items) const {
  std::vector<client::Piece> pieces;
  std::vector<client::Pin> pins;
  absl::flat_hash_map<client::Holding*, std::vector<Runs>> counted;
  for (const SliceItem& item : items) {
    client::Holding* holding = item.lease != nullptr ? item.lease->holding_.get() : nullptr;
    if (holding == nullptr) return Error{Errc::kInvalidArgument, "there is no lease to read"};
    LH_TRY(holding->check(boot_time()));
    for (const Slice& slice : item.slices) {
      if (!wire::well_formed(slice.runs))
        return Error{Errc::kInvalidArgument, "runs must not be empty or overlap"};
      if (const uint64_t size = slice.runs.length * slice.runs.count; slice.buffer.size() != size) {
        return fail(Errc::kInvalidArgument, "runs of {} bytes need a buffer of that size, not {}",
                    size, slice.buffer.size());
      }
      if (holding->grant.counted) counted[holding].push_back(slice.runs);
    }
    pins.emplace_back(*holding);
    if (!item.slices.empty()) client::Piece::cut(*holding, item.slices, pieces);
  }
  client::Call call(*cores_->core());
  client::Stopwatch watch(call, "read", "", pieces.size());
  client::read_pieces(call, pieces);
  for (const client::Piece& piece : pieces) LH_TRY(piece.result);
  for (auto& [holding, runs] : counted) note_reads(*holding, runs);
  return {};
}

}  // namespace leasehold
