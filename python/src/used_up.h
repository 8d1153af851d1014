// A function under aio.call does not find an object whose last read it holds, though the nodes
// still have it. On any other thread these change nothing.
#pragma once

#include "leasehold/client.h"

namespace leasehold::python {

// Turns each such lease into a miss. It raises if the call was to `wait` for a newer value, which
// no node can do while the old one is there.
void hide_used_up(Keys keys, std::span<Maybe<Lease>> leases, Duration wait = {});
// For the results of contains_many(). It asks for the versions of the keys that have been read.
void hide_used_up(const Client& client, Keys keys, std::span<Result<bool>> found);
void hide_used_up(std::vector<ObjectInfo>& listed);
// For a put with if_absent. Were the read counted first, a cancellation could leave neither value.
void refuse_if_used_up(const Client& client, Keys keys);

}  // namespace leasehold::python
