#include "network.h"

#include "base/probe.h"

namespace leasehold::sim {

void Pipe::send_late(std::function<std::string()> read) {
  if (ended_) return;
  ended_ = !read;
  const Duration delay = network_.delay() + network_.lag(from_, to_->host) + lag_;
  chunks_.push_back({network_.world.now() + delay, std::move(read)});
  if (!std::exchange(busy_, true)) deliver_after(delay);
}

void Pipe::send(std::string bytes) {
  if (bytes.empty()) return;
  send_late([bytes = std::move(bytes)]() mutable { return std::move(bytes); });
}

void Pipe::abort() {
  World& world = network_.world;
  chunks_.resize(world.percent(50) ? chunks_.size() : world.below(chunks_.size() + 1));
  if (!chunks_.empty() && world.percent(40)) {
    LH_PROBE("sim.frames_outlive_their_link");
    chunks_.front().arrival += world.up_to(world.one_of<Duration>({100ms, 4s}));
  }
  send_late(nullptr);
}

void Pipe::deliver_after(Duration delay) {
  network_.world.after(delay, to_, [self = shared_from_this()] { self->deliver(); });
}

void Pipe::deliver() {
  World& world = network_.world;
  while (!chunks_.empty() && !ignored_) {
    if (!network_.passes(from_, to_->host)) return deliver_after(50ms + world.up_to(400ms));
    if (chunks_.front().arrival > world.now())
      return deliver_after(chunks_.front().arrival - world.now());
    const Chunk chunk = std::move(chunks_.front());
    chunks_.pop_front();
    chunk.read ? receiver_.on_bytes(chunk.read()) : receiver_.on_end();
  }
  busy_ = false;
}

}  // namespace leasehold::sim
