#include "weights/stream_writer.h"

#include "base/error.h"
#include "client/internals.h"
#include "weights/ordered_puts.h"

namespace leasehold::weights {
namespace {

constexpr uint64_t kMostJoined = 512 * kMiB;

std::string join(std::span<const Bytes> parts) {
  std::string joined;
  for (const Bytes part : parts) joined.append(as_text(part));
  return joined;
}

}  // namespace

Result<> StreamWriter::write(std::span<const Bytes> parts) {
  if (failed_) return Error{Errc::kInvalidArgument, "an earlier write to this stream failed"};
  const uint64_t size = set_.sizes[stream_];
  uint64_t end = taken_;
  for (const Bytes part : parts) end += part.size();
  if (end > size) return fail(Errc::kInvalidArgument, "the stream has {} bytes, not {}", size, end);

  Batch batch;
  std::vector<Bytes> shard;
  if (!unsent_.empty()) shard.push_back(as_bytes(unsent_));
  for (Bytes part : parts) {
    while (!part.empty()) {
      const uint64_t room = set_.shard_bytes - taken_ % set_.shard_bytes;
      shard.push_back(part.first(std::min<uint64_t>(room, part.size())));
      part = part.subspan(shard.back().size());
      taken_ += shard.back().size();
      if (taken_ % set_.shard_bytes == 0 || taken_ == size) end_shard(shard, batch);
      if (batch.joined_bytes >= kMostJoined) LH_TRY(send(batch));
    }
  }
  LH_TRY(send(batch));
  unsent_ = join(shard);
  return {};
}

// A put takes one buffer or two.
void StreamWriter::end_shard(std::vector<Bytes>& parts, Batch& batch) {
  if (parts.size() > 2) {
    parts = {as_bytes(batch.owned.emplace_back(join(parts)))};
    batch.joined_bytes += parts[0].size();
  }
  batch.items.push_back(
      {batch.owned.emplace_back(set_.shard(stream_, (taken_ - 1) / set_.shard_bytes)), parts.back(),
       set_.put_options(wait_), parts.size() == 2 ? parts[0] : Bytes()});
  parts.clear();
}

Result<> StreamWriter::send(Batch& batch) {
  const Result<std::vector<uint8_t>> spares =
      put_in_order(*client::Internals::core(records_.client()), batch.items);
  failed_ = !spares.ok();
  batch = {};
  LH_TRY(spares);
  for (const uint8_t spare : *spares) {
    if (spare != 0) moves_[{stream_, shards_sent_}] = spare;
    ++shards_sent_;
  }
  return {};
}

Result<std::string> StreamWriter::receipt() const {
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
  LH_TRY(records_.remove_many(set_.shards_and_spares(stream_)));
  return {};
}

}  // namespace leasehold::weights
