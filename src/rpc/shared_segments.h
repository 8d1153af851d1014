// The nodes' segments that this process has mapped as a client. A forked child has no thread to
// look after its parent's, and would keep a dead node's memory in use for as long as it lived.
//
// Invariant: a child inherits only those segments that a view points into.
#pragma once

#include <memory>

#include "segment/reader.h"

namespace leasehold::rpc {

using Segment = std::shared_ptr<const segment::Reader>;

Result<Segment> map_client_segment(Fd file);
// Children inherit the segment while any copy of the result exists.
Segment keep_across_forks(Segment segment);

}  // namespace leasehold::rpc
