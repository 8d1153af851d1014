#include "replication/mending.h"

#include <spdlog/spdlog.h>

#include "replication/messages.h"

namespace leasehold::replication {
namespace {

using store::Object;

absl::InlinedVector<Bytes, 4> parts_of_chunk(const Locked& at, Object value, uint64_t chunk) {
  return bytes_of(at, value, chunk * kChunkSize, (chunk + 1) * kChunkSize);
}

std::optional<Mend> first_damage(const Locked& at, Object value, uint64_t from) {
  Chunker chunker;
  uint64_t size = 0;
  uint64_t next = from;  // Each chunk is judged once it is whole, and the search ends at damage.
  for (Bytes part : bytes_of(at, value, from * kChunkSize)) {
    while (!part.empty()) {
      const Bytes some = part.first(std::min(part.size(), kChunkSize - size % kChunkSize));
      chunker.add(some);
      part = part.subspan(some.size());
      size += some.size();
      if (size % kChunkSize != 0 && from * kChunkSize + size < value.size()) continue;
      if (chunker.checksums().back() != value.checksums()[next]) return Mend{.chunk = next};
      ++next;
    }
  }
  return std::nullopt;
}

// Null once all have been asked.
std::shared_ptr<Peer> source_of(const Role& role, Mend& mend) {
  for (; mend.source < role.holders.size(); ++mend.source) {
    if (!role.holders[mend.source]->retired) return role.holders[mend.source];
  }
  return nullptr;
}

void end_attempt(const Locked& at, PendingIndex::Entry put) {
  at.extras.pending.forget_attempt(put);
  put->attempt = {};
}

bool write_chunk(const Locked& at, Object value, uint64_t chunk, Bytes bytes) {
  if (bytes.size() != std::min(kChunkSize, value.size() - chunk * kChunkSize) ||
      crc32c(bytes) != value.checksums()[chunk])
    return false;
  std::byte* base = at.replica.store().base();
  for (const Bytes part : parts_of_chunk(at, value, chunk)) {
    std::memcpy(base + (part.data() - base), bytes.data(), part.size());
    bytes = bytes.subspan(part.size());
  }
  return true;
}

}  // namespace

bool begin_mend(const Locked& at, PendingIndex::Entry put) {
  put->mend = first_damage(at, put->object, 0);
  if (!put->mend) return false;
  spdlog::warn("the value of '{}' is damaged on this node", printable(put->op.key));
  end_attempt(at, put);
  pump_mend(at, put);
  return true;
}

void pump_mend(const Locked& at, PendingIndex::Entry put) {
  Mend& mend = *put->mend;
  if (mend.term != at.role().term) mend = {.chunk = mend.chunk, .term = at.role().term};
  const std::shared_ptr<Peer> source = source_of(at.role(), mend);
  if (source && put->attempt.id != 0 && put->attempt.link == source->link) return;
  end_attempt(at, put);
  if (!source) {
    spdlog::error("LOST the value of '{}': it is damaged, and no node that is up has it intact",
                  printable(put->op.key));
    ++at.shard.counters()[store::kDamagedValues];
    put->op.damaged = true;
    put->mend.reset();
    return;
  }
  put->attempt = {.id = next_request_id(at), .link = source->link};
  at.extras.pending.note_attempt(put);
  const wire::ReadChunk request{put->op.key, put->object.version(), mend.chunk};
  at.context.links.send(source, Traffic::kLive, frame_of(at.context, put->attempt.id, request));
}

bool on_chunk_reply(const Locked& at, uint32_t id, Status status, std::string_view body) {
  const std::optional<PendingIndex::Entry> found =
      at.extras.pending.awaiting(at.partition.pending, id);
  if (!found || !(*found)->mend) return false;
  const auto put = *found;
  end_attempt(at, put);
  const uint64_t chunk = put->mend->chunk;
  const Result<wire::Chunk> read = wire::reply_to<wire::ReadChunk>(status, body);
  if (read.ok() && write_chunk(at, put->object, chunk, as_bytes(read->bytes))) {
    put->mend = first_damage(at, put->object, chunk + 1);
  } else {
    ++put->mend->source;
  }
  if (put->mend) pump_mend(at, put);
  return true;
}

std::string read_chunk(const Locked& at, const wire::ReadChunk& request) {
  const Key key(request.key);
  const Pending* pending = at.pending_for(key);
  std::string bytes;
  for (const Object value : {at.shard.find(key), pending != nullptr ? pending->object : Object{}}) {
    if (!value || !value.holds_bytes() || value.version() != request.version ||
        request.chunk >= chunk_count(value.size()))
      continue;
    for (const Bytes part : parts_of_chunk(at, value, request.chunk)) bytes += as_text(part);
    break;
  }
  return bytes;
}

}  // namespace leasehold::replication
