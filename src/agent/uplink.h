// The agent's connections to nodes. Each is dialled when a client first wants it.
//
// Invariant: a stream lasts no longer than its uplink, so a client knows which process has had its
// requests, and which of them may have been lost.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "rpc/dialer.h"
#include "wire/agent_messages.h"
#include "wire/frame_reader.h"
#include "wire/link_monitor.h"

namespace leasehold::agent {

class LocalClient;
class Uplink;
class Uplinks;

// One client's way to one node. Both are null once it has ended.
struct Stream {
  LocalClient* client = nullptr;
  Uplink* uplink = nullptr;
  uint32_t number = 0;
  uint16_t named_as = 0;  // To the node.
};

// Who awaits a reply. An id of 0 awaits the stream's opening.
struct Asker {
  std::shared_ptr<Stream> stream;
  uint32_t id = 0;
  uint32_t batch = 0;
  bool leasing = false;  // The reply begins with a token.
};

class Uplink final : public wire::Connection {
 public:
  using Name = std::pair<std::string, NodeId>;

  Uplink(Uplinks& owner, Name name)
      : Connection(wire::Channel(Fd())), owner_(owner), name_(std::move(name)) {}

  void on_dialed(Result<wire::Dialed> dialed);
  void open(const std::shared_ptr<Stream>& stream);
  // `request` begins with its header.
  void ask(Asker asker, std::string_view request);
  void send(std::string_view frames);
  // Ends the stream. What it has on the way to a node that is cut off is dropped.
  void give_up(Stream& stream);
  void watch(Time now);

 private:
  size_t on_bytes(Bytes bytes) override;
  void on_closed() override;
  void on_silence(Duration silence) override;
  bool congested() const override { return false; }
  bool urgent() const override { return true; }
  bool dispatch(const wire::Frame& frame);
  void release(std::string_view grant);  // That came after its client had gone.
  void name(Stream& stream);
  void drop(std::string why);

  Uplinks& owner_;
  const Name name_;
  uint64_t incarnation_ = 0;
  absl::flat_hash_set<std::shared_ptr<Stream>> streams_;
  absl::flat_hash_map<uint32_t, Asker> askers_;
  uint32_t last_id_ = 0;
  std::vector<bool> named_{true};  // Which Header::client numbers are taken.
  wire::StreamClosed ending_{.why = "the connection was closed"};  // For each stream.
  bool in_use_ = false;   // Something may be unsent, unheard or unanswered.
  bool replied_ = false;  // Since the last watch().
  bool doubted_ = false;
  bool given_up_ = false;  // By a client, since the last reply.
  wire::LinkMonitor monitor_{2s};
  wire::FrameReader frames_{wire::kMaxReply};
};

// Only the loop's thread may use it.
class Uplinks {
 public:
  static constexpr Duration kWatchEvery = 100ms;

  Uplinks(wire::Loop& loop, wire::Credentials credentials)
      : loop_(loop), dialer_(loop, std::move(credentials)) {}

  Uplink& to(const std::string& address, NodeId node);
  void watch();

 private:
  friend class Uplink;

  wire::Loop& loop_;
  std::map<Uplink::Name, std::shared_ptr<Uplink>> uplinks_;
  rpc::Dialer dialer_;
};

}  // namespace leasehold::agent
