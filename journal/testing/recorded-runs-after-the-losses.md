# Recorded runs after the losses were ended

A recorder that shares no code with Leasehold ran 37 faults on five full nodes, once for each of three seeds, with about 1.3 million operations each. Its last step
had to call `remove_all()`, since `remove_prefix("")` is now refused. The runs shared their cores with compilers, which was a mistake: most of what they found cannot be told from starvation.

No run has wrong bytes, an unexplained loss, a revived key or two takers. None passes, since calls failed or were late:

| Seed | Violation | Cores busy | What is known |
|---|---|--:|---|
| 15984, 19133 | A `remove` with a timeout of 1.5 s took 2.2 to 2.3 s, once each | 63%, not noted | Not traced. Calls have no single deadline |
| 15984 | A put was `Unavailable` after 0.9 s when a node crashed and restarted: "the node cannot tell what the write did" | 95% | [Two causes were found](#a-put-that-nobody-could-account-for) |
| 15984 | Two calls ran out of their 1.5 s while an agent was paused | 100% | Not traced. The one that was read was a get of a `reads=k` object |
| 28888 | Such a get ran out of its 1.5 s, 0.6 s after the cluster was whole | 100% | Not traced |
| 15984, 28888 | 12 takes and 1 were empty while an item was ready | 100% for the two that were read | Not traced |
| 19133 | Five fetches said that the weights had lost a shard | 100% | True: two machines had been wiped, and the loss counted. The next publish ended 2.7 s after the cluster was whole. Publishes that spanned several faults took up to 51 s |

## Puts that were slow after the editor was killed

An earlier run had held a put for 2.0 s there, against a promise of 1 s, and a fourth run here gave 2.9 s. In that one a new editor sat within 0.1 s, and no put took long for the failover.
From 1.7 s on, puts waited for room and were `Full`, since kept objects had filled a node that took the lost one's copies. Reserving room for repair would end that.
The three runs above took 0.83 to 0.84 s.

## A put that nobody could account for

The run itself was not replayed. By reading, one bounce gives that error in two ways, both once the restarted node heads its chain again and the client turns to the second copy.

- The client's map was older than the second copy's last return, which a head that stays hides from it. So the put seemed older than that copy's log. A head already told a client how recent its log is, but the second copy did not.
  `clients/put_with_an_old_map_fails_in_one_bounce` shows it.
- The second copy said that it could never tell, when it only could not tell yet: the partition still had a joiner or an old copy. It now says to try again.

A put that is in doubt while every copy of its partition is replaced in turn still fails. Repair would have to carry the write log to end that.
