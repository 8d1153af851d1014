// Turns operations into messages for other nodes, and back.
#pragma once

#include "replication/replica.h"

namespace leasehold::replication {

Operation operation_of(const wire::Put& message);
Operation operation_of(const wire::Remove& message);
Operation operation_of(const wire::CopyValue& message);
Operation operation_of(const wire::CopyRemove& message);
Operation operation_of(const wire::CopyCount& message);
Operation operation_of(const wire::RecordMiss& message);
Operation operation_of(const wire::OfferValue& message);
Operation operation_of(const wire::CheckValue& message);

// An id names its partition, so that the reply finds its way back.
uint32_t next_request_id(const Locked& at, Speed speed = Speed::kSlow);
// Sends `op` in the present term, as a new attempt. A put takes its terms and bytes from `value`.
// The attempt has no id if it has to be made again.
void send(const Locked& at, const std::shared_ptr<Peer>& peer, Operation& op, Attempt& attempt,
          store::Object value = {}, bool in_pieces = false);
// Its reply matches no attempt. If it is lost or refused, the reply to the put says so.
void send_piece(const Locked& at, const Operation& put, uint64_t offset,
                std::span<const Bytes> bytes);

// It lasts until the context's next.
template <typename Message>
std::string_view frame_of(Context& context, uint32_t id, const Message& message) {
  std::string& frame = context.links.next_frame;
  frame.clear();
  wire::append_request(frame, id, message);
  return frame;
}

// For a message that has no reply.
template <typename Message>
void tell(const Locked& at, const std::shared_ptr<Peer>& peer, const Message& message,
          Traffic traffic = Traffic::kHint) {
  if (!peer->retired) at.context.links.send(peer, traffic, frame_of(at.context, 0, message));
}

// Null if that node is neither in the chain nor up.
std::shared_ptr<Peer> peer_of(const Locked& at, NodeId node);

// These give the part of a value from `from` up to `to`.
absl::InlinedVector<Bytes, 4> slice_of(std::span<const Extent> extents, const std::byte* base,
                                       uint64_t from, uint64_t to);
absl::InlinedVector<Bytes, 4> bytes_of(const Locked& at, store::Object object, uint64_t from = 0,
                                       uint64_t to = UINT64_MAX);

}  // namespace leasehold::replication
