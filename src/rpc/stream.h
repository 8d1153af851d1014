// What the requests on a connection know of it: where to queue, and which process will read them.
#pragma once

#include <memory>

#include "base/checksum.h"
#include "base/clock.h"
#include "segment/reader.h"
#include "wire/channel.h"
#include "wire/messages.h"

namespace leasehold::rpc {

class Connection;
class Endpoint;

struct Stream {
  enum class State : uint8_t { kOpening, kOpen, kClosed };

  Stream(Connection& connection, Endpoint& endpoint);

  // Queues or sends the front of the value that is being sent, and checksums it.
  void add_value(Bytes bytes);
  // Queues the endpoint's releases that are due. See Releases::send_on().
  uint64_t add_releases();
  // The same, when a count is about to follow. If they are all claims, they wait for it in the
  // kernel, and so wake the node once with it. A release never waits.
  void add_claims_before_counts(Time now);

  void note_ticks(uint64_t heard, Time now);
  // The node's sequence clock as of a moment ago, judged from when it was last heard.
  uint64_t ticks(Time now, Duration tick) const;
  // What that clock will have passed once a caller with that deadline has surely given up.
  uint64_t deadline_in_ticks(Time deadline, Time now, Duration tick) const;

  Connection& connection;
  Endpoint* endpoint;
  wire::OutQueue& out;
  State state = State::kOpening;
  const uint64_t id;  // Unique in the process.
  uint64_t incarnation = 0;
  std::shared_ptr<const segment::Reader> segment;  // Null over TCP.
  Duration round_trip{0};                          // Of the network alone, when it opened.
  uint32_t replies_due = 0;  // To the requests that the node answers without waiting.
  uint32_t grants_due = 0;   // To those that ask for a lease.
  Time silent_since{0};      // If any reply is due.
  // For the request that is being queued: the time of its turn.
  Time queued_at{0};
  // How much of the value that is being sent has been queued.
  struct Sending {
    bool begun = false;
    uint64_t bytes = 0;
    size_t part = 0;  // Of a value that is in several places.
    uint64_t part_begins = 0;
    Chunker chunker;
  } sending;

 private:
  uint64_t ticks_ = 0;
  Time ticks_at_{0};
};

}  // namespace leasehold::rpc
