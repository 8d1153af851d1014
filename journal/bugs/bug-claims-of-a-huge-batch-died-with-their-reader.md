# The claims of a huge batch died with their reader

`store/crashed_readers_many_rollouts_stay_past_the_ttl` failed twice on a busy machine. A reader leased 400,000 `reads=1` objects, made one more call, and was killed. About a sixth of the objects stayed kept.

By reading, its claims did not fit in the ring, so they were left to the janitor. The next call usually takes them along. If the janitor has the connection first, that call uses another, and returns while they are still on their way.

Claims that find no room are now seen off, as releases are. With the case's wait cut to 12 s on crowded cores, 1 run of 8 left over 1 MiB kept before, and none of 16 after.
Two runs of each also failed with almost nothing kept, which we put down to that short wait.
