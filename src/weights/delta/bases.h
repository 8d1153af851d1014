// The whole copies that deltas build on.
//
// A stream's history has one heir: the writer that has its baseline. So once that writer's set is
// published, it may free each copy that the set's history does not use.
//
// A new base is stored after its set is published, so that no reader waits for it. The first put of
// the stream's seal decides it: the writer's, with the new history, or an empty one from whoever
// needs the room. Until then readers use the older base. A seal may renew only some shards.
#pragma once

#include "weights/delta/history.h"
#include "weights/records.h"

namespace leasehold::weights::delta {

// One for each stream but the index. Gives nothing if the set has been freed.
Maybe<std::vector<History>> read_histories(Records& records, const Manifest& manifest);

// Frees the whole shards of the history's stream that are in that set, and that it does not use.
// With `mark`, only while the history's last set has that version of its mark: a load may have
// put back an older set, under the same keys.
Result<> free_unused(Records& records, const History& history, const std::string& id,
                     std::optional<Version> mark = {});

// False once the set has been freed, also if a load has put it back.
Result<bool> has_mark(Records& records, const Set& set, Version mark);

// For a publisher that may have died: refuses each base that the current set still awaits, and
// frees the whole shards among `keys` that it does not use. `sets` were listed after it was
// current.
Result<> free_leftover_bases(Records& records, const Manifest& current, std::span<const Set> sets,
                             std::span<const std::string> keys);

}  // namespace leasehold::weights::delta
