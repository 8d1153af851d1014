# The wait for a paused node

## Where the time went

Among 40 busy nodes a pause held the slowest named put for 2.6 s. The goal is 1 s. A kill takes 0.4 s and a silent machine about 1 s, since their kernels give evidence. A paused process gives none.

| Step | Quiet cluster, s | That busy one, s |
|---|--:|--:|
| A ping is late | 0.2 to 0.3 | 0.6 |
| Its registration stays away | 0.7 | 0.7 |
| The fence, and its edit | 0.7 | 0.8 |
| Clients' maps, and their queues | 0.1 | 0.5 |

The busy column splits an earlier trace's figures by the timeouts, and was not traced again.

## What changed

**Pings have a thread at each end.** A ping was answered by a thread that serves clients, and sent by one of four that other calls could fill. A watcher waits for four times the slowest recent answer, so a busy node's queues lengthened its own detection.
Nothing is lost by this. A node whose other threads hang already wrote its registration again, and is found by its partner's writes. The large pings that [find a slow node](far-slower-than-the-rest.md) still go the busy way, on purpose.

**The fence begins during the wait.** The map names a paused node as a suspect once its registration has been away for 0.43 s, so the fence ends 0.27 s sooner. It is marked down no sooner than before.

## Why not 1 s

These were reasoned, and not built.

| Option | Writes resume, s | Why not |
|---|--:|---|
| Name it as a suspect at once | 1.0 | Every stall of 0.25 s would cost two edits, and a short lapse. Today a stall of 0.6 s costs none, and tests hold that |
| Count the fence from the erasure of its registration | 1.0 | It may register again, renew, and be erased again between two of the editor's readings. And a full etcd, which takes no registration, would stop every node that had lost its lease |
| A shorter time to serve | 1.2 at 0.4 s | Nodes would read etcd half as often again, which is already a third of an idle node |
| Take a chain's freshness from its partners | About 0.6 | The right answer, since a partner can stop vouching with no edit. It changes the argument for P6, and needs its own proof |
