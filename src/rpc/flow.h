// One call's business with one node. A connection carries many at once.
#pragma once

#include <optional>

#include "base/clock.h"
#include "leasehold/result.h"
#include "wire/frame_reader.h"

namespace leasehold::rpc {

class Endpoint;
class Task;
struct Stream;

// Wakes a call that waits for its flows.
struct Signal {
  Task* task = nullptr;  // Null for a plain thread.
  bool raised = false;
  bool needs_all = false;  // The call can do nothing until every flow is over.

  void raise();
};

// What a request leaves behind if it is given up. None of these costs the connection.
enum class Effect : uint8_t {
  kLasting,  // It writes, or the node holds something for it. See Flow::withdraw().
  kLease,    // The reply begins with a token, which is released.
  kNone,
};

class Flow {
 public:
  explicit Flow(Endpoint& endpoint) : endpoint(&endpoint) {}
  Flow(Flow&&) = default;
  Flow& operator=(Flow&&) = default;
  virtual ~Flow() = default;

  // Does what it can without waiting. Gives whether anything moved, or nothing if the stream
  // failed.
  virtual std::optional<bool> advance(Time now) = 0;
  // It must not wait. `number` is what was given to Connection::submit().
  virtual void on_reply(uint32_t /*number*/, const wire::Frame& /*frame*/, Time /*now*/) {}
  // It has been given up. It may queue requests that undo the ones that have no reply yet.
  virtual void withdraw() {}
  virtual bool finished() const = 0;
  // Whether it has more to queue.
  virtual bool sending() const = 0;

  void wake() {
    ready = true;
    signal->raise();
  }

  // Giving such a flow up closes its connection, so it has that to itself.
  bool exclusive() const { return role == wire::Role::kFetch || upload; }
  // Whether its node should answer as soon as it has read the requests.
  bool is_prompt() const { return role == wire::Role::kControl && !parked && !queues && !waits; }

  Endpoint* endpoint;
  wire::Role role = wire::Role::kControl;  // A fetch reads its connection itself.
  bool upload = false;                     // A task's, with a value too large to queue whole.
  Effect effect = Effect::kNone;
  bool parked = false;       // The node may well be silent, since it waits for something.
  bool queues = false;       // It may be too, but is not trusted to be.
  bool waits = false;        // Its call has allowed for such a wait.
  bool is_extra = false;     // It is no first attempt, so its node's Budget must admit it.
  uint64_t incarnation = 0;  // If set, only that process will do.
  Duration silence_timeout =
      kNever;  // How much silence to bear, where there is another copy to ask.

  Duration allowance{0};  // It is added to each of its timeouts. See Lateness.

  Stream* stream = nullptr;  // While it is attached to a connection.
  Signal* signal = nullptr;
  std::optional<Error> failure;
  bool displaced = false;  // Its connection has closed before it sent anything.
  bool held_up = false;    // See Connection::await_output().
  bool ready = true;       // advance() may have something to do.
  uint64_t queued_to = 0;  // The place of its last byte in the connection's output.
  uint64_t releases = 0;   // A reply confirms them up to this mark. See Releases.
  uint32_t unanswered = 0;
  Time began_at{0};
  Time moved_at{0};
  Duration longest_wait{0};  // For any one reply, while nothing moved.
};

}  // namespace leasehold::rpc
