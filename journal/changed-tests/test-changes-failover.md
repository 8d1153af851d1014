# Tests that changed with failover on evidence

A model that wrote none of [that design](../cluster/failing-over-on-evidence.md) judged each test that it changed. Rows marked **Looser** were weaker than their cause required.

| Change | Verdict |
|---|---|
| `check_step`: a copy may leave its chain at once if its process has announced its departure | Needed, but was **Looser**: such a node still takes writes, so another copy must stay to refuse them. Repaired: it requires one |
| The control simulator does not check a departing node's reads | Needed, since it has no data plane. `tests/sim` runs the real one, and checks every answer |
| `WritesResumeWithinASecondOfAKill...` ties no new lifeline | Was **Looser**: those tied at the start still spared its first kills the fence. Repaired: none ends behind a relay |
| `ASecondCopyRecalls...` expects `Busy` in place of `TooOld` | As strict. Neither says whether the write took effect, and it now asks about a second write too |
| `test_init.py`: a repeated `init` takes over the order | As strict for a cluster that exists, and it checks the takeover |
| Both simulators' faults include departures | Stricter. Stops without one remain |

## Seeds that failed

Seeds shift with each commit, so these no longer replay.

| Symptom | Cause | Now |
|---|---|---|
| A chain's head was a joiner | Its last layers were unused stand-ins, and were written off in one edit | Fixed by "Begin no chain on an old copy when the last layer was an unused stand-in" |
| A partition needed an operator within the fault budget | A recorded miss takes effect on the way back, so a joiner had its version before the middle copy. After a crash, that copy was taken for a snapshot | A copy notes the version before it passes the miss on |
| The checker threw on an unknown term | A map was put back, and lost before any node saw it. The next had a lower epoch, and the checker took it for a backup | It follows such a map. No seed of today's is known to need that |
| A partition reopened without a member of its last chain | That member had joined a later chain, whose head took no write and was forgotten. The rule did not tell the chains apart | It leaves out joiners of later chains. Nobody else has checked this change |
| A loss was counted within the fault budget, with no copy erased | etcd lost its data while two members remembered no map. One had been wiped. The other had been admitted while cut off, and had restarted | Unchanged. The second looks like a node on a snapshot, and two such could have taken writes by themselves |

## Sixty logins on a busy machine

`logins_of_sixty_nodes_swamp_etcd` twice timed out in `init`, while other work shared its cores. Its start was then repeated on a shared core. At `17c5203`, `init` had not returned after 30 s
when etcd got 0.07, 0.18 and 0.27 of that core. With this design it had not at 0.19, and took 8 and 9 s at 0.34 and 0.31. So sixty logins need about a third of a core in both.
