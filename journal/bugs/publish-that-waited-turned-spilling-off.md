# A publish that waited for room turned spilling off

**Found by** a model tester.

**How it showed.** After a publish had waited 8 s for room, the same client's placed puts evicted 133 unread values of 480, while other nodes had room.

**Cause.** A put that waited for room counted as late, and its chain was avoided for ten times as long, in the list that all puts share. With every chain avoided, none was better.

**Fix.** A wait for room avoids nothing. Weights keep their own list, for a minute at most.

**Tests.** `weights/publish_that_waited_turns_spilling_off`, `PutSchedule.AvoidsNoChainForAWaitForRoom`.

**Cost.** A publish no longer hears of the silent chains that other puts have found, and takes 250 ms to find them itself.
