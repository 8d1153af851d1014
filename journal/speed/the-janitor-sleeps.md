# The janitor wakes only for work

**An idle client now never wakes, and a busy one's janitor wakes once a second.** Before, those were one wake-up every two seconds, and ten to twenty a second.

## The problem

Each look of the janitor takes four locks for every node, on cold caches. With 48 clients that is nothing. With 3,072 clients on one pair, looking every 500 ms in place of 100 cut the readers' CPU time by 27%, 28% and 27%.
On [twelve machines at a low rate](polling-on-separate-machines.md), janitors took 12% of all our samples.

The period could not merely be raised. Seven chores relied on being polled, and some of them had to be prompt.

## The design

Each chore now says when it is next due, and whoever makes urgent work wakes the janitor.

| Chore | Was found by | Is found by |
|---|---|---|
| A count that has to be sent again | A look within 100 ms | A wake-up, and then a look every 100 ms while it lasts |
| A node that has been silent for a second | The same | A wake-up |
| A release that no reply has confirmed | A look after 1 to 1.1 s | A look after 1 to 2 s. Those of all nodes go together, and more are confirmed by other replies first |
| Idle rings and spare connections | Looks for 2 s, and then every 2 s | Their own times |
| An abandoned write | A look every 2 s | The same, but only while there is one |
| The segment of a node that has ended | A look every 2 s | The hang-up of that node's socket. If the connection has gone first, a look every 2 s |
| A clock that was stepped | Every sleep ended after 2 s | The same, unless nothing is due at all |

A call costs one atomic load for this. The janitor is asleep, watching or called, and only a call that finds it asleep wakes it.
A client with a job's secret still visits a node every 2 s, since that is what keeps its job alive.

## What failed

The first form still looked every 2 s by shared memory. The endpoint of the seed hands its connection to the member that it turns out to be, but had kept the segment, which then had no socket to watch.
`ClientCosts.OfAnIdleClientAreNoWakeUps` found that. It waits until the janitor sleeps with no time limit.

A timer that callers set without waking the janitor would save one of the three wake-ups that a rare call causes. It was not built, since it needs another descriptor in every client.
