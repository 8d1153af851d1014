// Tells how much of the kept memory belongs to objects that came after some moment. It notes
// objects only while someone watches, at most one entry for each, and otherwise takes no lock.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/clock.h"
#include "base/prefetch.h"
#include "store/object.h"

namespace leasehold::store {

class Newcomers {
 public:
  // As in Usage.
  struct Held {
    uint64_t until_removed = 0;
    uint64_t kept = 0;
    uint64_t passing = 0;  // They go by themselves, as judge_by() tells.

    void add(const Held& other, int sign) {
      until_removed += sign * other.until_removed;
      kept += sign * other.kept;
      passing += sign * other.passing;
    }
  };

  class Watch {
   public:
    explicit Watch(Newcomers& newcomers) : newcomers_(newcomers), number_(newcomers.begin()) {}
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() { newcomers_.end(number_); }

    // By the objects that have come since it began. Takes a step for each older watch.
    Held held() const { return newcomers_.held_since(number_); }

   private:
    Newcomers& newcomers_;
    uint64_t number_;
  };

  // Says whether an object that comes at that time is passing. Until it is set, none is.
  using Judge = bool (*)(Object, Time);
  void judge_by(Judge judge) { judge_ = judge; }

  // The object's shard is locked for these four.
  void note_live(Object object, bool live, ForwardTime& clock) {
    if (!is_watched(object)) return;
    const Judge judge = judge_;
    note(object, live ? Event::kCame : Event::kLeft,
         live && judge != nullptr && judge(object, clock.now()));
  }
  // Call before either changes. An overwrite frees nothing, so the new value is as old as the last.
  void note_replacing(Object old, Object next) {
    if (old.state() == State::kLive && is_watched(old) && is_watched(next)) inherit(old, next);
  }
  // Call before it is live. It is another copy of an object that came earlier.
  void note_copy(Object object) {
    if (is_watched(object)) inherit({}, object);
  }
  void note_moved(Object object) {
    if (is_watched(object)) note(object, Event::kMoved);
  }

 private:
  enum class Event : uint8_t { kCame, kMoved, kLeft };
  struct Entry {
    uint64_t watch = 0;  // The last that had begun when it came.
    Held held;
    bool passing = false;
  };

  bool is_watched(Object object) const {
    return watched_.load(std::memory_order_relaxed) && (object.has(kKeep) || object.counted());
  }
  void note(Object object, Event event, bool passing = false);
  void inherit(Object old, Object next);
  uint64_t begin();
  void end(uint64_t watch);
  Held held_since(uint64_t watch);

  alignas(kCacheLine) std::atomic<bool> watched_{false};
  std::atomic<Judge> judge_{nullptr};
  alignas(kCacheLine) Mutex mutex_;
  uint64_t last_ ABSL_GUARDED_BY(mutex_) = 0;
  // For each watch, what came between it and the next.
  absl::btree_map<uint64_t, Held> watches_ ABSL_GUARDED_BY(mutex_);
  Held total_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<const Slot*, Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasehold::store
