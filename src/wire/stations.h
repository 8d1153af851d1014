// A station is a thread that stays on one core. A client on this host summons its connection to the
// station of the core that it runs on. The two then take turns there, so neither waits for another
// core to wake, and what one writes is still in the cache when the other reads it.
//
// A summons is only advice. A connection works wherever it is, so one may be lost or overtaken.
//
// Another program may take a station's core, even while the station holds a lock. A station that
// has work and finishes no turn is therefore moved off its core, until it is next summoned.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "wire/loop.h"
#include "wire/messages.h"

namespace leasehold::wire {

struct Summons {
  uint64_t ticket = 0;
  bool stay = true;  // False sends the connection back to the thread that it began on.
  LH_FIELDS(m.ticket, m.stay)
};

uint64_t ticket_of(const Nonce& from_hello);
std::vector<int> usable_cores();

// Never blocks. False if no such station is listening.
bool summon(std::string_view local_socket, Role role, int core, Summons summons);

// The node's end, for one role. The loops must stop before it is destroyed, and outlive it.
class Stations {
 public:
  Stations(std::string local_socket, Role role)
      : local_socket_(std::move(local_socket)), role_(role) {}

  Result<> open(Loop& loop, int core);
  // Any thread may call these.
  uint64_t summonses() const { return summonses_; }
  void enrol(const Hello& hello, const std::shared_ptr<Connection>& connection);

 private:
  struct Watched {
    Loop* loop = nullptr;
    std::optional<uint64_t> turn_due;  // At the last look.
  };

  void answer(Loop& loop, std::string_view datagram);
  void watch(const std::stop_token& stop);

  std::string local_socket_;
  Role role_;
  Mutex mutex_;
  std::atomic<uint64_t> summonses_{0};  // That named a connection.
  absl::flat_hash_map<uint64_t, std::weak_ptr<Connection>> tickets_ ABSL_GUARDED_BY(mutex_);
  size_t prune_at_ ABSL_GUARDED_BY(mutex_) = 0;
  Mutex watch_mutex_;  // No station takes it.
  std::vector<Watched> watched_ ABSL_GUARDED_BY(watch_mutex_);
  std::jthread watcher_;
};

}  // namespace leasehold::wire
