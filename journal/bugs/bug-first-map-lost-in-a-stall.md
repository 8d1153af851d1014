# A first map that was lost in a stall of etcd founded nothing

**Found by** a model that read the code.

**How it showed.** etcd stalled for 5 s and never got the first map. The nodes waited for ever.

**Cause.** A charter is good for one map, since that may have served. After 4 s without etcd, `init` gives no other.

**Fix.** The founder asks each process that its map listed. If all are running and none has had a map, that map never served, and the charter is good again.

**Tests.** `etcd/first_map_that_is_lost_in_a_stall_founds_nothing`.

If one of them has ended too, it may have served, so `init` fails and says to run it again.
