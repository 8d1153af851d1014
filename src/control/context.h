// What the parts of a Controller share: the node's identity, its view of the map, and the world.
#pragma once

#include <memory>
#include <optional>

#include "base/error.h"
#include "control/etcd/records.h"
#include "control/planner/planner.h"
#include "control/timing.h"

namespace leasehold::control {

// The edits that this node has sent for one epoch, any of which may be in etcd unseen.
struct Attempt {
  uint32_t epoch = 0;  // That they would follow.
  Revision seat = 0;
  std::vector<Member> admitted;  // They would be up, and so could edit next.
  bool opens_the_seat = false;   // The map would have no spokesman, so anyone could edit next.
};

struct Context {
  Time now() { return time.now(); }

  // This very process's entry in the map, if it has one.
  const Member* listed() const {
    const auto index = map->find(self.id);
    if (!index || map->members[*index].incarnation != self.incarnation) return nullptr;
    return &map->members[*index];
  }

  // Null if no edit of the adopted map is in doubt.
  const Attempt* doubt() const {
    return attempt && attempt->epoch == map->epoch ? &*attempt : nullptr;
  }

  // The id for a new run of edits.
  uint64_t new_run() { return hash_bytes(wire::encode(++runs), self.incarnation) | 1; }

  Result<> check_copies(const PartitionMap& of) const {
    if (of.copies == copies) return {};
    return fail(Errc::kInvalidArgument, "this node has --copies {}, but its cluster has {}", copies,
                of.copies);
  }

  const Member self;
  const uint8_t copies;
  const std::string name;
  const Keys keys;
  Etcd& etcd;
  Peers& peers;
  ForwardTime time;
  const std::function<Duration()> wall_clock;  // Since 1970. No promise rests on it.
  const Duration suspect_after = kPingTimeout;
  // The map that the data plane has adopted. Epoch 0 until there is one.
  std::shared_ptr<const PartitionMap> map = std::make_shared<PartitionMap>();
  std::optional<Attempt> attempt;
  Time adopted_at{0};
  uint64_t runs = 0;
};

// Paces a request that is made again and again, one at a time.
class Pacer {
 public:
  // True if the request should be made now, in which case `finish` must follow.
  bool start(Time now) {
    if (busy_ || (now < next_ && !hurried_)) return false;
    busy_ = true;
    hurried_ = false;
    return true;
  }
  void finish(Time next) {
    busy_ = false;
    next_ = next;
  }
  void hurry() { hurried_ = true; }

 private:
  bool busy_ = false;
  bool hurried_ = false;
  Time next_{0};
};

inline const Member* author_if_up(const PartitionMap& map) {
  const auto index = map.find(map.author);
  return index && map.members[*index].up ? &map.members[*index] : nullptr;
}

// The member that vouches for a map on behalf of all. A map without one cannot be vouched for. The
// last few of a cluster have none, or the rest could not start without them.
inline const Member* spokesman(const PartitionMap& map) {
  return is_outnumbered(map) ? nullptr : author_if_up(map);
}

}  // namespace leasehold::control
