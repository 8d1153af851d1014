# A key that changed in the request ring ended the node and its segment

**Found by** a model tester.

**How it showed.** A client rewrote a lookup's key in its ring while another node was down. The node exited, and then refused its segment.

**Cause.** Only a job's requests were copied out of the ring. The key was hashed in place and copied later, so a tombstone was filed under another key's hash.

**Fix.** Every client's request is copied before anything reads it.

**Tests.** `store/key_that_changes_in_the_ring_ends_the_node_for_good`.

**Cost.** One copy of each request, without its value.
