#include "front.h"

#include "wire/secret.h"

namespace leasehold::sim {
namespace {

template <typename Body>
std::string frame_of(wire::Type type, const Body& body) {
  std::string frame;
  wire::append_frame(frame, {.type = type}, body);
  return frame;
}

}  // namespace

Front::Front(const Machine& machine, const Socket& socket)
    : process_(machine.process.get()),
      segment_(machine.segment),
      socket_(socket),
      challenge_{.node = process_->self().id, .incarnation = process_->self().incarnation} {
  at_node([frame = frame_of(wire::Type::kChallenge, challenge_)](Pipe& replies) {
    replies.send(frame);
  });
}

void Front::at_node(std::function<void(Pipe& replies)> answer) {
  socket_.out->send_late([replies = socket_.in, answer = std::move(answer)] {
    answer(*replies);
    return std::string();
  });
}

void Front::welcome(const wire::Hello& hello) {
  at_node([process = process_, challenge = challenge_, hello](Pipe& replies) {
    wire::Welcome welcome{
        {}, challenge.node, challenge.incarnation, process->engine().replica.ticks()};
    welcome.proof = wire::prove(kSecret, wire::Medium::kTcp, challenge, hello, welcome);
    replies.send(frame_of(wire::Type::kReply, welcome));
  });
}

void Front::say_busy(uint32_t id) {
  std::string frame;
  wire::append_frame(frame, {.status = wire::Status::kBusy, .id = id}, wire::Outcome{});
  at_node([frame](Pipe& replies) { replies.send(frame); });
}

// The extents are read in order, each at an instant of its own.
void Front::fetch(const wire::Fetch& fetch) {
  at_node([segment = segment_, fetch](Pipe& replies) {
    replies.send(frame_of(wire::Type::kReply, wire::Empty{}));
    for (const Extent& extent : fetch.extents) {
      replies.send_late([segment, extent] {
        return std::string(as_text({segment->base() + extent.offset, extent.length}));
      });
    }
  });
}

}  // namespace leasehold::sim
