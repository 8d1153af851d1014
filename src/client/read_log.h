// The reads that a client has lately made of `reads` objects. The copy that served one tells the
// others of it a moment later, or never if it is lost first, so the client tells them too: in its
// next lookup of the key, and when that copy goes down. Any thread may use it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <map>
#include <memory>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/recent.h"
#include "wire/messages.h"

namespace leasehold::client {

// The newest `reads` object that a client has leased under a key.
struct Counted {
  NodeId node = 0;  // It hears of the client's read first, so the key's next lookup goes there.
  Version version = 0;
  wire::Readings reads;
};

class ReadLog {
 public:
  struct Object {
    std::string key;
    uint64_t hash = 0;
    Counted leases;          // The log's mutex guards these five.
    uint64_t listed_by = 0;  // It is among the last of that process.
    Time listed_at{0};
    Time read_at{0};
    absl::btree_map<uint32_t, uint32_t> early;  // How many reads found so many left.
  };
  using Entry = std::shared_ptr<Object>;

  struct Granter {
    NodeId node = 0;
    uint64_t incarnation = 0;
    Time confirmed_to{0};   // That process has every release from before this.
    bool is_alone = false;  // No other copy is up for it to tell.
  };

  Entry note_granted(std::string_view key, uint64_t hash, NodeId node, Version version, Time now);
  // A caller has had the whole value from that process, and is done with it.
  void note_read(const Entry& entry, const Granter& granter, wire::Reading name, Time now);

  // Call once for a verified read that found over kMaxNamedReads left, before note_read(). Its
  // name may be forgotten before the last read.
  void note_early_read(const Entry& entry, uint32_t reads_left);

  // With only the reads that count. It is remembered for a few seconds, by when every copy has
  // heard.
  std::optional<Counted> counted(uint64_t hash, Time now);
  Counted leases_on(const Entry& entry) const;

  // Gives what those processes may have been alone in knowing, once.
  std::vector<Entry> take_last_of(absl::FunctionRef<bool(uint64_t incarnation)> is_lost);
  // For those that no copy may have heard of. The next take_last_of() gives them.
  void put_back(std::span<const Entry> entries);
  // When the last read was noted, or nothing if no node has any left to take.
  std::optional<Time> last_noted() const;

 private:
  static constexpr size_t kGeneration = 1 << 16;

  // What was last read from one process.
  struct Last {
    std::deque<std::pair<Time, Entry>> reads;
    Time could_tell_from{0};  // kNever while it is alone.
  };

  void age(Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Entry& newest(uint64_t hash, Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void note(const Entry& entry, const Granter& granter, wire::Reading name, Time now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<bool> has_counted_{false};
  mutable Mutex mutex_;
  Recent<uint64_t, Entry> by_key_ ABSL_GUARDED_BY(mutex_){kGeneration};
  // A read stays until its process has confirmed the release, and has lived to pass it on.
  std::map<uint64_t, Last> by_node_ ABSL_GUARDED_BY(mutex_);
  std::vector<Entry> untold_ ABSL_GUARDED_BY(mutex_);
  Time aged_at_ ABSL_GUARDED_BY(mutex_){0};
  Time noted_at_ ABSL_GUARDED_BY(mutex_){0};
};

}  // namespace leasehold::client
