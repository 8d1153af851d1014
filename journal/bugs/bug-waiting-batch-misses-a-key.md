# A waiting batch missed a key that was there during its wait

**Found by** the model testers of the node's core and of the clients.

**How it showed.** A key with a `ttl` of 0.6 s came back as a miss, 5 times of 5. So did the last of 1,025 keys, which was there at the start.

**Cause.** A batch looked again only when every watch had ended, and did not begin a window until the one before was complete.

**First fix, replaced.** The first key to appear ended the wait, and the batch then polled in rounds of 20 ms plus 0.2 ms for each missing key, lest abandoned watches pile up.
A batch of 4,000 still missed 8 of 10 keys that lived 0.2 s.

**Fix.** The watches stay on their connections while the call reads, so none is abandoned, and only a key whose watch has answered is looked up. The short rounds are gone.
The caller's buffer callback now runs while the call holds connections, so it is kept from them, as a signal handler is.

**Third fix.** One call watched only 8,192 keys, and missed 7 of 10 beyond those. It now watches them all, since a node keeps its own bound: `clients/batch_of_over_8192_misses_a_brief_key`.

**Fourth fix.** A batch of 100,000 missed 16 of 50. It had eight connections to a node, which refused the watches that did not fit on them. Watches now take as many as they need.
It still missed 20, since all ended each second, and none was in force for the 0.25 s that their lookups took. At most 2,048 now end together, 25 ms apart: `clients/awaited_batch_of_over_16000_misses_a_brief_key`.

**Fifth fix.** With a fifth of a core, the batch missed 18 of 150, in runs. It looked up 80,000 keys a second, fell behind, and left them unwatched meanwhile. The ends of its watches are now spread over up to 10 s: `clients/large_waiting_batch_is_busy_looking_again`.

**What remains has no fix.** A call cannot see a key that comes and goes before it has sent that key's first request, and a client with a part of a core needs over 1 s to send 100,000. Nor can one that is kept off its core for as long as the key lives.
Only a node that kept expired values could mend that, and a get would then return what had gone. So the case stays open, and shows on an overloaded machine. A node holds a million watches. Keys beyond those are looked for in turn.

**Rejected.** A lookup that waits on the node and leases at once: it needs rounds too, and has gaps between them.

**Test.** `clients/large_waiting_batch_misses_brief_key`, `Waiting.ABatchReadsEachKeyAsItAppears` and `ALongBatchReadsItsLastKeyWhileItWaitsForItsFirst`.

**Cost.** One more connection for each 2,048 missing keys on one node.
