# A read that only a lost machine knows of is delivered again (open)

**Found by** model testers of the core.

**How it showed.** A machine with a node and a consumer lost its network. The consumer read 200 `reads=1` objects there, and another got all 200 from the other copy.

**Cause.** The copy that serves a read, and its reader, each tell the other copies. Here neither can. The node goes on granting for the 0.6 s that its membership lasts.

**No fix exists.** Let the consumer lease an object before the cut, so that any check with the other copies has passed. After the cut it either reads and releases, or crashes.
The rest of the cluster hears the same in both cases. If it withholds the object, then the loss of one machine has lost an unread object, against P7. If it serves it,
the read is repeated. The second is the lesser harm, and a queue marks such a delivery.

**Not built.** A grant could wait for the other copies' word. That would spare the objects that are leased within the 0.6 s, and no others. Every counted get would
cost a round trip between nodes, and would wait whenever a peer is slow. A killed node could not be told from a cut, so its partner's reads would not go on within 100 ms.

**Test.** `reads/read_known_only_to_a_lost_machine_is_delivered_again`. It requires the second delivery, so it guards against a loss, and is no test of this bug, which is open.
