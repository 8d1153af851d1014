#include "base/error.h"
#include "client/core/stopwatch.h"
#include "client/mirrors/mirror.h"
#include "client/process.h"
#include "wire/runs.h"

namespace leasehold {

Result<> Client::read_slices(std::span<const SliceItem> items) const {
  std::vector<client::Piece> pieces;
  std::vector<client::Pin> pins;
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
    }
    pins.emplace_back(*holding);
    if (!item.slices.empty()) client::Piece::cut(*holding, item.slices, pieces);
  }
  client::Call call(*cores_->core());
  client::Stopwatch watch(call, "read", "", pieces.size());
  client::read_pieces(call, pieces);
  for (const client::Piece& piece : pieces) LH_TRY(piece.result);
  // Whole chunks were read for their checksums, but only the slices have reached the caller.
  for (const SliceItem& item : items) {
    for (const Slice& slice : item.slices) item.lease->holding_->note_read(slice.runs);
  }
  return {};
}

}  // namespace leasehold
