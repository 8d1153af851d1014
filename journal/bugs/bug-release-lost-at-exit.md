# A release that had returned was lost at exit

**Found by** a model tester.

**How it showed.** A worker with a thread in `get(wait=)` released and ended, and the memory stayed leased for the TTL.

**Cause.** With no idle connection, or no room in it, a release was left to the janitor.

**Fix.** The release then dials, or waits for room, by itself. It gives up after 150 ms and 20 µs for each lease, and does not wait for a node that has just failed or been slow.

**Test.** `store/release_beside_a_waiting_thread_is_lost_at_exit`.

**Cost.** Such a release takes a handshake or a round trip.
