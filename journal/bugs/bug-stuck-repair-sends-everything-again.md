# A repair with no room sent its values again each second

`RollingRestart.TheRepairOfANodeThatStaysAwayLeavesRoomForPuts` failed once under ThreadSanitizer: a node's `kept_bytes` never passed 89%.

I first guessed that a stall had put a node out of its chains. On busy cores it failed in every run, and the logs showed no such edit. But `kept_bytes` swung
between 64% and 90%, from one second to the next. The difference was leased, by repair itself: each stuck partition sent all of its refused values again every
second, and pinned them until the refusals came. A slow node was never done with one round before the next began, and spent most of a core on it.

| Option | Outcome |
|---|---|
| Let the test add `leased_bytes` | It would pass, and a full cluster would go on spending its whole repair rate on nothing |
| Back off | Room that is kept for repair's next try would stand idle for longer |
| **After a refusal, send one value at a time until one is taken** | Chosen. The test is unchanged |
