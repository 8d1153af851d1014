# A read that only a lost machine knows of is delivered again

**Found by** model testers of the core.

**How it showed.** A machine with a node and a consumer lost its network. The consumer read and released 200 `reads=1` objects there, and was told nothing. Another got all 200 from the other copy.

**The second delivery cannot be prevented.** Let the consumer lease an object before the cut. Afterwards it either reads and releases, or crashes, and the rest of the cluster hears the same in both cases.
If it withholds the object, the loss of one machine has lost an unread object, against P7.

**Fix.** A release now says whether its count was confirmed. So a reader knows which of its values may reach another.

**A get cannot be mended so.** It has only two outcomes, and [cannot tell](../replication/a-get-waits-for-its-count.md#an-outage-that-outlasts-the-timeout) a lost count from a lost answer.
If it failed, each lost answer would be an object that nobody has had, and so would a lone node's pause that outlasts the `timeout`. It returns the value. A program that must know takes a lease, or uses a queue.

**Rejected, by reasoning.** A release that raises: `with c.lease(k) as lease: return lease.read()` would drop a value whose count may yet arrive. An error that carries the value has the same fault in any program that simply tries again.

**Tests.** `reads/read_known_only_to_a_lost_machine_is_delivered_again` requires that no read is said to have counted and then comes again, and that none is withheld.
`reads/get_returns_though_its_count_never_arrives` shows what is left, and its control is the run in which a failure would lose the object.
