# A node that loses large packets can stay in its chains (open)

**Found by** a model tester, and again by a whole test run.

**How it shows.** Four nodes of twelve lose the large packets between them and their peers. Mostly all four are out within 20 s. Sometimes one stays, its peers go on logging that it does not hear them, and puts still fail after 60 s.

| Build | Runs that did not recover |
|---|--:|
| 0.4.0 | 1 of 3 |
| With the one judge | 2 of 6 |

**Cause.** Not traced. In one of the tester's runs a sound partner was left out first, which leaves the faulty node with the last complete copy.

**Test.** `cluster/four_ports_with_a_small_mtu_stop_puts_for_good`. It was written for a regression of the judge, by which only one node ever went, and had no mark. It is now `open, racing`, with the same trigger and limit, so it no longer guards against that regression. Its control had two faulty nodes, which can show this bug too, and now has none.
