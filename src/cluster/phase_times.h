// Where clients' puts and gets spend their time on a node.
//
// A phase begins at the reading of the clock that its connection's turn has anyway. A write's ends
// at that of its next copy's reply. Only a wait, or a sampled turn of lookups, costs one more.
// Nothing here takes a lock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/prefetch.h"
#include "cluster/histogram.h"
#include "wire/messages.h"

namespace leasehold::cluster {

enum class Phase : uint8_t { kLimit, kRoom, kReceive, kCopy, kKey, kItem, kLookup, kCount };

class PhaseTimes {
 public:
  struct Name {
    const char* call;
    const char* phase;
  };
  static constexpr auto kNames = std::to_array<Name>({{"put", "limit"},
                                                      {"put", "room"},
                                                      {"put", "receive"},
                                                      {"put", "copy"},
                                                      {"get", "key"},
                                                      {"get", "item"},
                                                      {"get", "lookup"},
                                                      {"get", "count"}});
  static constexpr auto kBounds = std::to_array<Duration>(
      {30us, 100us, 300us, 1ms, 3ms, 10ms, 30ms, 100ms, 300ms, 1s, 3s, 10s});

  Histogram<kBounds>& of(Phase phase) { return phases_[static_cast<size_t>(phase)].times; }
  // True for every request, until they come at over a thousand a second.
  bool sample(Phase phase, Time now);
  // Most calls only read the line that all threads share.
  void note_peer_reply(Time now) {
    if (std::chrono::abs(now - last_peer_reply()) >= kBounds[0])
      last_peer_reply_.store(now, std::memory_order_relaxed);
  }
  Time last_peer_reply() const { return last_peer_reply_.load(std::memory_order_relaxed); }

 private:
  struct Entry {
    alignas(kCacheLine) std::atomic<Time> sampled_until{0s};
    alignas(kCacheLine) Histogram<kBounds> times;
  };

  std::array<Entry, kNames.size()> phases_;
  alignas(kCacheLine) std::atomic<Time> last_peer_reply_{0s};
};

// Times the requests of one client's connection, on its thread.
class RequestTimer {
 public:
  RequestTimer(PhaseTimes& times, const Clock& clock) : times_(times), clock_(clock) {}

  void begin_turn(Time now) { turn_ = now; }
  void on_request(const wire::Header& header);
  void on_reply(uint32_t id) {
    if (!running_.empty()) stop(id);
  }
  void end_turn(bool within_value);

 private:
  struct Running {
    Phase phase;
    Time since;
  };

  void start(uint32_t id, Phase phase);
  void stop(uint32_t id);
  void end_receiving();

  PhaseTimes& times_;
  const Clock& clock_;
  Time turn_ = kNever;  // When it began, while one lasts.
  absl::flat_hash_map<uint32_t, Running> running_;
  std::optional<uint32_t> receiving_;  // A put of the sample, whose value may still be coming.
  bool times_lookups_ = false;         // In this turn.
};

}  // namespace leasehold::cluster
