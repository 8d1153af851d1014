# Released leases left their timers for a whole TTL

**Found by** a model tester of the node's core.

**How it showed.** With `--lease-ttl 24h`, one reader in a loop grew the node by 19 to 34 MiB in 20 s, with nothing leased.

**Cause.** A shard made a list for each tick in which it granted, and freed an empty one only when it rang.

**Fix.** A list goes with its last object, but for the newest, which goes when the next is made.

**Test.** `Places.ATimerGoesWithItsLastObject`.

**Cost.** None that was measured.
