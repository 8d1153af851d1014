// The calls by which a Controller may come to wait for the node's data. Each gives up a lock while
// it runs, so that another thread can keep the node's membership alive meanwhile.
#pragma once

#include <atomic>

#include "base/mutex.h"
#include "control/data_plane.h"
#include "control/recovery/storage.h"

namespace leasehold::control {

class UnlockedCalls final : public DataPlane {
 public:
  // The caller of each method holds `mutex`, unless the Controller is still being made.
  UnlockedCalls(DataPlane& data, Mutex& mutex) : data_(data), mutex_(mutex) {}

  // From now on, the caller holds it.
  void begin() { has_begun_ = true; }
  bool is_in_one() const { return is_in_one_; }

  Storage wrap(Storage storage) {
    wrap(storage.save);
    wrap(storage.would_lose_objects);
    wrap(storage.kept_size_of);
    wrap(storage.is_swept);
    return storage;
  }

  void serve_until(Time deadline) override { data_.serve_until(deadline); }  // It never waits.
  void adopt(std::shared_ptr<const PartitionMap> map) override {
    unlocked(&DataPlane::adopt, data_, map);
  }
  void depart() override { unlocked(&DataPlane::depart, data_); }
  bool is_counting() override { return unlocked(&DataPlane::is_counting, data_); }
  Report report() override { return unlocked(&DataPlane::report, data_); }
  Version last_version(PartitionId id) override {
    return unlocked(&DataPlane::last_version, data_, id);
  }
  uint64_t sum_of_versions() override { return unlocked(&DataPlane::sum_of_versions, data_); }
  Damage damage() override { return unlocked(&DataPlane::damage, data_); }

 private:
  class Unlock {
   public:
    explicit Unlock(UnlockedCalls& calls) ABSL_NO_THREAD_SAFETY_ANALYSIS : calls_(calls) {
      if (!calls_.has_begun_) return;
      calls_.is_in_one_ = true;
      calls_.mutex_.unlock();
    }
    Unlock(const Unlock&) = delete;
    Unlock& operator=(const Unlock&) = delete;
    ~Unlock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
      if (!calls_.has_begun_) return;
      calls_.mutex_.lock();
      calls_.is_in_one_ = false;
    }

   private:
    UnlockedCalls& calls_;
  };

  template <typename Call, typename... Arguments>
  std::invoke_result_t<const Call&, Arguments&...> unlocked(const Call& call,
                                                            Arguments&... arguments) {
    const Unlock unlock(*this);
    return std::invoke(call, arguments...);
  }

  template <typename Value, typename... Arguments>
  void wrap(std::function<Value(Arguments...)>& call) {
    call = [this, inner = std::move(call)](Arguments... arguments) {
      return unlocked(inner, arguments...);
    };
  }

  DataPlane& data_;
  Mutex& mutex_;
  bool has_begun_ = false;
  std::atomic<bool> is_in_one_{false};
};

}  // namespace leasehold::control
