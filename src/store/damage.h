// Damage that cannot be mended is a crash. The next process rebuilds all that has no seal, drops
// the slots that fail theirs, and has the shards that lost one refilled.
//
// Invariant: no entry is dropped before NodeState says that its shard is damaged, and a damaged
// shard answers for no key.
#pragma once

#include <cstdint>
#include <string_view>

namespace leasehold::store {

inline constexpr int kDamageExitCode = 8;  // A failure on this machine.

// Ends the process at once, so that nothing is answered by what it has read. The log names the
// place as `what` followed by `number`.
[[noreturn, gnu::cold]] void exit_for_damage(std::string_view what, uint64_t number);

}  // namespace leasehold::store
