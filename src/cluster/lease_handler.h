// Serves one session's lookups and releases, a run at a time. Decoding, signing and encoding
// happen outside the locks, so a hot key's lock is held only to count.
#pragma once

#include "cluster/replies.h"
#include "wire/frame_reader.h"

namespace leasehold::cluster {

// Read by other threads, for statistics.
struct SessionCounts {
  std::atomic<uint64_t> grants{0};
  std::atomic<uint64_t> releases{0};
};

class LeaseHandler {
 public:
  LeaseHandler(Engine& engine, Replies& replies, SessionCounts& counts)
      : engine_(engine), replies_(replies), counts_(counts) {}

  // These are false if `frame` is malformed. They may take more frames of its type from `rest`.
  bool serve_lookups(Context& context, const wire::Frame& frame, Bytes& rest);
  bool serve_releases(Context& context, const wire::Frame& frame, Bytes& rest);

  void renew(Context& context, uint32_t id, wire::TokenBytes token);

  // How many objects have lost their last holder since the last call.
  uint64_t take_drained() { return std::exchange(drained_, 0); }

 private:
  bool look_up(Context& context, uint32_t id, const wire::Lookup& request, uint64_t hash,
               wire::Grant& grant);
  void answer_inline(Context& context, uint32_t id, const wire::Grant& grant);

  Engine& engine_;
  Replies& replies_;
  SessionCounts& counts_;
  uint64_t drained_ = 0;
};

}  // namespace leasehold::cluster
