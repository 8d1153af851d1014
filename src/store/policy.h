// Objects are evicted in the order in which they were last put or read. A policy may make one
// exception: an unread rollout is about to be needed, while one that was read is often done.
#pragma once

#include <string_view>

#include "store/object.h"

namespace leasehold::store {

// An unread object counts as abandoned once this many times the memory has been evicted since its
// put. Seconds would not do: a burst of reads makes every other object look younger.
inline constexpr unsigned kYoungTurnovers = 2;

constexpr Place queue_for(uint8_t heat) { return heat == 0 ? Place::kUnread : Place::kRead; }

struct Policy {
  std::string_view name;
  // Unread objects go last while they are young, and are at most this share of the node.
  double spared_share = 0;
};

inline constexpr Policy kKeepUnread{"keep-unread", 0.3};
inline constexpr Policy kLru{"lru"};

inline const Policy* find_policy(std::string_view name) {
  for (const Policy* policy : {&kKeepUnread, &kLru}) {
    if (policy->name == name) return policy;
  }
  return nullptr;
}

}  // namespace leasehold::store
