#include "weights/stream_writer.h"

#include "base/error.h"
#include "client/internals.h"
#include "leasehold/weights.h"
#include "weights/ordered_puts.h"
#include "weights/strays.h"

namespace leasehold::weights {

Result<> StreamWriter::write(std::span<const Bytes> parts) {
  if (failed_) return Error{Errc::kInvalidArgument, "an earlier write to this stream failed"};
  const uint64_t size = set_.is_open ? kOpenSize : set_.sizes[stream_];
  uint64_t end = taken_;
  for (const Bytes part : parts) end += part.size();
  if (end > size) return fail(Errc::kInvalidArgument, "the stream has {} bytes, not {}", size, end);

  std::vector<std::vector<Bytes>> shards(1);  // The last is not full.
  for (Bytes part : parts) {
    while (!part.empty()) {
      const uint64_t room = unit_ - taken_ % unit_;
      const Bytes piece = part.first(std::min<uint64_t>(room, part.size()));
      shards.back().push_back(piece);
      part = part.subspan(piece.size());
      taken_ += piece.size();
      if (taken_ % unit_ == 0 || taken_ == size) shards.emplace_back();
    }
  }
  if (shards.size() > 1) {
    if (!unsent_.empty()) shards[0].insert(shards[0].begin(), as_bytes(unsent_));
    LH_TRY(send(std::span(shards).first(shards.size() - 1)));
  }
  for (const Bytes piece : shards.back()) unsent_.append(as_text(piece));
  return {};
}

Result<> StreamWriter::send(std::span<const std::vector<Bytes>> shards) {
  std::vector<std::string> keys(shards.size());
  std::vector<PutItem> items(shards.size());
  for (size_t i = 0; i < shards.size(); ++i) {
    keys[i] = set_.shard(stream_, units_sent_ + i);
    items[i] = {
        keys[i], shards[i][0], set_.put_options(wait_), {}, std::span(shards[i]).subspan(1)};
  }
  const Result<std::vector<uint8_t>> spares =
      put_in_order(*client::Internals::core(client()), items);
  failed_ = !spares.ok();
  LH_TRY(spares);
  unsent_.clear();
  for (const uint8_t spare : *spares) {
    if (spare != 0) moves_[{stream_, units_sent_}] = spare;
    ++units_sent_;
  }
  return {};
}

Result<> StreamWriter::read(uint64_t offset, MutableBytes buffer) const {
  if (failed_ || offset > taken_ || buffer.size() > taken_ - offset)
    return Error{Errc::kInvalidArgument, "those bytes have not been written"};
  while (!buffer.empty()) {
    const uint64_t part = offset / unit_;
    const uint64_t at = offset % unit_;
    const MutableBytes piece = buffer.first(std::min(buffer.size(), unit_ - at));
    if (part == units_sent_) {
      std::ranges::copy(as_bytes(unsent_).subspan(at, piece.size()), piece.begin());
    } else {
      LH_TRY(read_sent(part, at, piece));
    }
    offset += piece.size();
    buffer = buffer.subspan(piece.size());
  }
  return {};
}

Result<> StreamWriter::read_sent(uint64_t part, uint64_t at, MutableBytes piece) const {
  const auto got = client().get_into(stored_key(set_, moves_, {stream_, part}), piece, at);
  LH_TRY(got);
  if (*got == piece.size()) return {};
  return fail(Errc::kUnavailable, "a shard of the draft of '{}' is gone", set_.name);
}

Result<std::string> StreamWriter::receipt() {
  if (!failed_ && std::exchange(set_.is_open, false)) {
    set_.sizes[stream_] = taken_;
    const std::vector<Bytes> last{as_bytes(unsent_)};
    if (!unsent_.empty()) LH_TRY(send({&last, 1}));
  }
  if (failed_ || taken_ < set_.sizes[stream_])
    return fail(Errc::kInvalidArgument, "stream {} is not whole", stream_);
  return Receipt::encode(set_, stream_, moves_);
}

// While the set exists its shards are the catalog's to free, since another writer may have finished
// this stream. Those that were put after the set was freed are not.
Result<> StreamWriter::withdraw() {
  const Maybe<Record> mark = records_.get(set_.mark());
  LH_TRY(mark);
  if (*mark) return {};
  failed_ = true;
  return free_shards(records_, set_, stream_);
}

}  // namespace leasehold::weights
