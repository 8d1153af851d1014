#include "caller.h"

namespace leasehold::sim {

bool Caller::connect(size_t node) {
  Lane& lane = lanes_[node];
  if (lane.socket) return true;
  const Machine& machine = fleet_.machines[node];
  if (!machine.awake() || !fleet_.network.passes(life_->host, machine.host) ||
      !fleet_.network.passes(machine.host, life_->host)) {
    return false;
  }
  Process& process = *machine.process;
  if (lane.server.life != process.life()) lane.ticks.reset();
  lane.server = {process.life(), machine.segment, machine.leases, process.self().incarnation};
  lane.socket.emplace(process.accept(life_, wire::Role::kControl));
  lane.socket->in->listen({[this, &lane](std::string_view bytes) { on_replies(lane, bytes); },
                           [this, &lane] { close(lane); }});
  return true;
}

void Caller::close(Lane& lane) {
  lane.socket.reset();
  for (const auto& [id, awaited] : std::exchange(lane.awaited, {}))
    world_.after(0s, awaited->asker);
}

void Caller::on_replies(Lane& lane, std::string_view bytes) {
  wire::FrameReader frames(wire::kMaxReply);
  for (Bytes rest = as_bytes(bytes); const auto frame = frames.next(rest);) {
    Awaited& awaited = *lane.awaited.extract(frame->header.id).mapped();
    newest_epoch_ = std::max(newest_epoch_, frame->header.epoch);
    awaited.reply.status = frame->header.status;
    awaited.reply.epoch = frame->header.epoch;
    awaited.reply.body = frame->body;
    world_.after(0s, awaited.asker);
  }
}

Task<Reply> Caller::exchange(size_t node, uint32_t id, std::string frame, std::string value,
                             Duration patience) {
  Awaited awaited;
  if (!connect(node)) co_return awaited.reply;
  Lane& lane = lanes_[node];
  awaited.reply = {.sent = true, .server = lane.server};
  lane.awaited[id] = &awaited;
  const size_t half = world_.below(value.size() + 1);
  lane.socket->out->send(frame + value.substr(0, half));
  lane.socket->out->send(value.substr(half));
  world_.after(patience, [this, &lane, id] {
    if (lane.awaited.contains(id)) close(lane);
  });
  co_await awaited;
  co_return std::move(awaited.reply);
}

void Caller::release(size_t node, const wire::Release& release) {
  if (!connect(node)) return;
  std::string frame;
  wire::append_request(frame, 0, release);
  lanes_[node].socket->out->send(std::move(frame));
}

Task<> Caller::refresh() {
  const wire::MapRequest request;
  const Reply reply = co_await ask(world_.below(fleet_.machines.size()), request, 200ms);
  wire::MapReply whole;
  if (reply.ok() && whole.decode(reply.body) && whole.map.epoch > map_.epoch)
    map_ = std::move(whole.map);
  co_return {};
}

}  // namespace leasehold::sim
