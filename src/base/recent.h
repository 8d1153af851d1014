// A map that forgets. An entry lasts from its last update until the second turn() after that.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

namespace leasehold {

template <typename K, typename V>
class Recent {
 public:
  // It turns by itself after that many new entries.
  explicit Recent(size_t generation) : generation_(generation) {}

  V& update(const K& key) {
    if (newer_.size() >= generation_) turn();
    newer_.insert(older_.extract(key));
    return newer_[key];
  }

  V* find(const K& key) {
    for (auto* generation : {&newer_, &older_}) {
      if (const auto found = generation->find(key); found != generation->end())
        return &found->second;
    }
    return nullptr;
  }

  void erase(const K& key) {
    newer_.erase(key);
    older_.erase(key);
  }

  void turn() { older_ = std::exchange(newer_, {}); }
  bool empty() const { return newer_.empty() && older_.empty(); }

 private:
  size_t generation_;
  absl::flat_hash_map<K, V> newer_;
  absl::flat_hash_map<K, V> older_;
};

}  // namespace leasehold
