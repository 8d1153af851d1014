# The test of a copy that keeps stalling

A model that did not write the change judged `SlowCopy.ThatKeepsStallingIsLeftOutAndThenSentOnlyWhatItMissed`, as d36c7b37 left it.

| Question | Verdict |
|---|---|
| Was it wrong? | Yes. It waited for the log line "no chain waits", which an ordinary failover prints too. Its puts could then reach a node that had come back |
| Is it as strict? | Yes. It still needs "it stalls", and now also a map that shuns the node and has it in no chain. The stalls, the limit and the exact count of repairs are unchanged |
| What does it now allow? | An ordinary failover first. The old test failed on that only by chance, and no promise forbids it: a node that gets no core between two stalls is silent for 0.95 s |

Neither form checks the promised 3.5 s. The simulator's timed run does.

## The two failures under the heaviest load

With thirteen tests at once on four cores, 2 runs of 58 had failed. With [one judge](../cluster/one-judge.md), 36 runs of 36 passed at twelve at once. Those were of the optimised build, and the failures were under AddressSanitizer, so this shows little. Neither was reproduced, and both causes are from reading.

- **The node kept failing over as silent.** It has 50 ms in each 500 to register and say that it stalls. If it gets no core then, it never does. It is also not left out while two of the other three are uneven, which that load makes them.
- **16 objects were repaired, and four keys had left the node.** That fits a second node being marked down while the first was out, which gives their shared partitions to stand-ins. The judge makes that rarer, since it waits once three of the four are late.
