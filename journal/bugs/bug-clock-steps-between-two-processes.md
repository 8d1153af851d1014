# A clock that stepped back between two processes of a node

**Found by** a model tester of clocks.

| | A `ttl` | A lone node's versions |
|---|---|---|
| How it showed | After a step of an hour while a node was down, its copies lived an hour longer | They fell after a restart with no segment |
| Cause | A process takes out only the steps that it sees | They count from the wall clock |
| Fix | The segment records its last time, and its lead over `CLOCK_MONOTONIC`. The next process falls below neither | One file of 8 bytes in `--socket-dir`, for each user and boot, keeps the wall clock's largest lead |
| Test | `clocks/ttl_outlives_a_clock_step_during_a_restart`, `SegmentClock.*` | `store/lone_nodes_versions_fall_with_the_wall_clock` |
| Cost | After such a step, one more reading of a clock under each lock | The file stays until the next boot |

**Not chosen.** Adding the step to the segment's offset. Its later correction would then look like a suspension, and end every `ttl` and lease early.

**What no fix reaches.** If both running clocks step back, nothing tells how long the node was down, and a `ttl` gains that time.
After a reboot, or in a new container, a node with no segment has [only the wall clock](bug-versions-fall-after-a-rebuild.md).
