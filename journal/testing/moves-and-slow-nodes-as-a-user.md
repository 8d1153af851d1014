# Moves and slow nodes, tried by another model

A model that wrote none of the code tried [rounds of moves](../cluster/why-moves-are-slow.md), [paced repair](../cluster/pacing-repair.md) and [demotion](../cluster/far-slower-than-the-rest.md) for about 35 minutes.
It ran 6 to 11 real nodes of 64 to 256 MiB, each in a network namespace, at `-O1` on four cores of a machine with a load of 80 to 140. Each row is a single run, so the times are rough.
Threads overwrote kept keys and checked each read. None of those was lost or wrong. The chaos test showed one wrong answer, which had nothing to do with moves.

## What broke

| Find | Cause | Outcome |
|---|---|---|
| `release(token)` gave true for a `reads=1` value that a rival had consumed, once in a million calls of the chaos test | The first guesses were tombstones and the tally of a value that has left its key. The clue was that the lease's own release, which came next, took a round trip, so the first had sent no count. A read had renewed the lease in the background, and the client no longer knew the token that it had shown | Fixed. The token last shown names its lease until the program itself renews. `reads/token_from_before_a_renewal_passes_for_a_read` |
| A node that had been a little slow kept any other from being demoted, however slow, for 10 s to minutes | Under 40 nodes only one may be in any stage, and only one that was `out` ever made way, to become `excused` in the same place | Fixed. A node whose lag is twice that of one in any stage takes its place. Equal lags still move nothing. On real nodes the second was demoted after 2.7 s |
| When etcd dropped most registrations at once, the last node to return was named a suspect, which cost two edits | The [early fence](../cluster/a-paused-node.md) spared absences only while three lasted. The existing test failed in 32 of 32 seeds | Fixed. An absence that etcd once explained is never fenced early. Restarting its timer once the others were back still failed 28 seeds |
| A node on a link of 1 or 2 Mbit/s, under four blocking callers, was not demoted in 20 s. Their rate fell to about a tenth, and one call failed | The first guess was noise in the rates of work. A log of each round showed instead that both pings time out, which counts as a cut and clears the evidence, or pass at once while TCP backs off. With sixteen callers it was demoted at 2 Mbit/s | Open. Blaming a peer that answers no ping would also demote one that only stalls, which other rules spare on purpose |

Two tests were wrong.

| Test | What it had missed |
|---|---|
| `ABusyCopyKeepsItsLinksAndItsPlace` | Its allowance of one more connection had always gone to the link for small values. Each head that waits now also times the copy. The test opens all four links first, and counts the three pingers apart |
| The chaos test's `slow-link` | A demoted node may go out just after its link mends. The driver now lets that trial end before it goes on |

## What held

| Trial | Result |
|---|---|
| A node is out for 20 s, with a `--rejoin-wait` of 5 s; or it is killed, and restarts after 20 s | Either was sent 6 MB, and was in sync in 0.5 s. 14 edits, with those of its demotion, and 10 |
| It stays slow for 200 s | Out for 20, 40 and 80 s. Each trial took under 2 s. Its copies were made elsewhere once, after a minute, and none moved back |
| The editor is slow; three copies; two racks | It was out in 2 to 5 s, and no call failed |
| While it is out, it restarts, or its partner stops, is killed or is drained | Older keys were `Unavailable` only while the partner was down. The drain waited for the node's return |
| A slow node has the last copies | It stayed, repair ended at its link's rate, and then it went. One put waited 7.7 s |
| Two slow nodes of different pairs among eight | One was out for 2 s and then excused, so the cluster stayed slow, as the bound intends |
| A hot pair, one hot key, or values of 16 MiB, on links of 200 Mbit/s | Nobody was demoted |
| A repair under a closed loop that fills those links | 5.9 s, and nobody was demoted |
| A repair and a join with values of 20 MiB, on links of 400 Mbit/s | The slowest small call took 0.17 s |
| One of two joiners has 8 Mbit/s | It was left out, and the other's join went on |
| Six kills in the middle of rounds, the editor and the joiner among them | No call failed. Regrouping left no stray, here or in the two rows above |
| Full nodes under placed puts: a join, a rack's cut, a kill and a drain | 88 to 99% of the rate. The join's put p99 was 26 times calm and its read p99 60 times, on cores shared with a simulation. The others' were 5 to 35 times |
