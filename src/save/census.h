// What every node holds of a prefix, and the room that it would have without that.
#pragma once

#include "client/core/core.h"
#include "segment/layout.h"
#include "wire/load_messages.h"

namespace leasehold::save {

struct NodeRoom {
  wire::Space sure;       // Once the prefix is removed. It has no shards if the node is down.
  wire::Space at_best;    // Were all leases to end as well.
  wire::Space sheltered;  // Of either, evictable keys cannot have so much.
  segment::Geometry geometry;
  wire::Space removable;  // The part of `sure` that the removal frees.
};

struct Census {
  static Result<Census> take(client::Core& core, std::string_view prefix);

  std::shared_ptr<const client::Routes> routes;
  std::vector<NodeRoom> rooms;  // By member.
  std::string key;              // Any one that has a value on some copy.
  Duration lease_span{0};       // The longest that a dead reader's lease can last.
};

}  // namespace leasehold::save
