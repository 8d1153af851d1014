// Asks members whether they are running, and how full they are.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "control/context.h"

namespace leasehold::control {

// For these two, see lag_watch.h.
struct Comparison {
  NodeId about = 0;       // Whom the sender holds against the others.
  Lag sender;             // With how long its writes wait for that one.
  bool is_large = false;  // Both the ping and its answer are.
};
struct Load {
  Duration lag{0};  // The longest that the node's writes wait for any other.
  uint64_t work_rate = 0;
};

struct Pong {
  enum class Kind : uint8_t {
    kRunning,
    kRefused,  // Nothing listens at its address, or another process does.
    kSilent,
  };
  Kind kind = Kind::kSilent;
  uint64_t kept_bytes = 0;
  std::optional<Error> error;
  EditRun map;  // The last edit of its map.
  bool stopping = false;
  NodeId from = 0;
  Load load;          // Only for a comparison.
  bool hung = false;  // See Storage::is_hung.

  bool denies_secret() const { return error && error->code == Errc::kUnauthorized; }
};

struct PingOptions {
  bool full_sized = false;
  bool for_health = false;  // See Peers::call_for_health.
  bool asks_for_survey = false;
  std::optional<Comparison> comparison;
};

// Whether a call or a dial failed because that machine has no process at the address. No other
// failure shows that a node has ended.
bool nothing_listens(const Error& error);

// A path may pass small packets and lose full ones, as behind a port with too small an MTU. This
// makes a request take over two jumbo frames.
void pad(nlohmann::json& request);

std::optional<Comparison> comparison_in(const nlohmann::json& request);
std::string pong_text(uint64_t kept_bytes, const Lineage& lineage, bool stopping = false,
                      bool hung = false, const std::optional<Load>& load = {}, bool large = false);

// Up to `count` other members that are up, spread over the list. They change only as the map does.
std::vector<Member> some_others(const Context& context, size_t count, NodeId except = 0);

void ping(Context& context, const Member& member, std::function<void(const Pong&)> done,
          PingOptions options = {});
// `done` may run before these return.
using Pongs = std::function<void(const std::vector<Pong>&)>;
void ping_each(Context& context, const std::vector<Member>& members, const Pongs& done);
// Pings each other member that is up.
void ping_all(Context& context, const Pongs& done);
// Pings a few of those, spread over the list, and all only if most of the few do not answer.
void ping_enough(Context& context, const Pongs& done);

// A field of a peer's reply. Null if the reply is an error or lacks it.
nlohmann::json reply_field(const Result<std::string>& reply, const char* name);

}  // namespace leasehold::control
