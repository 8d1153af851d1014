# A placed put was `Full` in an empty cluster

**Found by** a model tester.

**How it showed.** On three empty nodes of 256 MiB with links of 300 Mbit/s, `put_under` of 160 MiB raised `Full`.

**Cause.** The put gave its head a fixed time, though it could see the value being passed on. Its first attempt then held the room that the next ones needed.

**Fix.** Bytes that move, or a head that hears its next copy, earn the attempt more time. Before its last chance, a put waits up to 2 s for its leftovers to go.

**Test.** `placed/placed_put_is_full_in_an_empty_cluster`.

**Cost.** A put that has met a silent node in a full cluster hears `Full` up to 2 s later.
