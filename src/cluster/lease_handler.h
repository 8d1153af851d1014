// Serves one session's lookups, releases and hints, a run at a time. Decoding, signing and encoding
// happen outside the locks, so a hot key's lock is held only to count.
#pragma once

#include "cluster/replies.h"
#include "wire/channel.h"
#include "wire/frame_reader.h"

namespace leasehold::cluster {

class LeaseHandler {
 public:
  LeaseHandler(Engine& engine, Replies& replies, uint16_t account, wire::OutQueue* queue)
      : engine_(engine), replies_(replies), account_(account), queue_(queue) {}

  // These are false if `frame` is malformed. They may take more frames of its type from `rest`.
  bool serve_lookups(Context& context, const wire::Frame& frame, Bytes& rest);
  bool serve_releases(Context& context, const wire::Frame& frame, Bytes& rest);
  bool serve_hints(Context& context, const wire::Frame& frame, Bytes& rest);

  // For the next run of lookups: the bytes that have come behind it. See wire::Overtaken.
  void note_what_follows(Bytes bytes) { following_ = bytes; }

  bool count(Context& context, const wire::Frame& frame);
  bool renew(Context& context, const wire::Frame& frame);

  // Ends the leases that the node holds for values within the first `sent` bytes of the output.
  void release_sent(Context& context, uint64_t sent);
  bool holds_leases() const { return !leaving_.empty(); }

  // How many objects have lost their last holder since the last call.
  uint64_t take_drained() { return std::exchange(drained_, 0); }

 private:
  struct Leaving {
    uint64_t end;  // Of its value's stamp, in the output.
    lease::Token token;
  };

  void prefetch(Context& context, std::span<const uint64_t> hashes) const;
  bool look_up(Context& context, uint32_t id, const wire::Lookup& request, uint64_t hash,
               wire::Grant& grant);
  void answer_inline(Context& context, uint32_t id, const wire::Grant& grant);

  Engine& engine_;
  Replies& replies_;
  uint16_t account_;       // See Holders.
  wire::OutQueue* queue_;  // See Session::Ports.
  Bytes following_;
  std::vector<Leaving> leaving_;
  uint64_t drained_ = 0;
};

}  // namespace leasehold::cluster
