// One connection's requests for the pieces of large objects.
#pragma once

#include "cluster/replies.h"
#include "wire/frame_reader.h"

namespace leasehold::cluster {

class MirrorHandler {
 public:
  MirrorHandler(Engine& engine, Replies& replies, uint16_t account, uint64_t job)
      : engine_(engine), replies_(replies), account_(account), job_(job) {}

  // False if the frame is malformed, or of another kind.
  bool serve(Context& context, const wire::Frame& frame);

 private:
  bool would_take_other_jobs_room(uint64_t size) const;
  template <typename Request>
  bool handle(Context& context, const wire::Frame& frame);
  void on(Context& context, uint32_t id, const wire::FindMirror& request);
  void on(Context& context, uint32_t id, const wire::AwaitMirror& request);
  void on(Context& context, uint32_t id, const wire::FillMirror& request);
  void on(Context& context, uint32_t id, const wire::AskFeeder& request);
  void on(Context& context, uint32_t id, const wire::EndFeed& request);
  void on(Context& context, uint32_t id, const wire::Gather& request);

  Engine& engine_;
  Replies& replies_;
  uint16_t account_;  // See Holders.
  uint64_t job_;
};

}  // namespace leasehold::cluster
