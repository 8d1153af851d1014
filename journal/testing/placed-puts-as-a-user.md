# Placed puts, tried by a model that did not write them

A model used `put_under` and `put_many_under` on real nodes, at `3ab3c86b`, and ran its cases again at `4ecc252a`.
The machine was busy, so the times are rough. A *leftover* is a stored value whose key no caller was given.
The runs used `keep` or `reads`, and compared a listing with the keys that had been returned.

## What broke

Going round a fault leaked nothing while the writer ran. The leaks were all where a Python call or program ends.

| What was tried | What happened |
|---|---|
| One node of four paused, and a new client's put of 64 MiB | `Unavailable` after the whole 10 s. A plain put took 2 s. The allowance for silence grows with the size, and the attempt does not notice that the node has left the map |
| A raising signal handler, during a batch of 1 or 64 | 50 of 50 calls left their values. Of batches of 2,000, none did. A short call ends before it looks for a signal |
| Ctrl-C in a script that has a daemon thread | 13,091 leftovers, and none without the thread. A `multiprocessing` child with an inherited client left 15,853. Nothing closes the client |
| A handler that closes the client and then raises | 7,735 leftovers. The batch gives up its keys after the last sweep |
| `wait` on a full cluster, with room freed on another pair | Room that came at 8.2 s was used at 15.5 s, since each turn of the wait is twice the last |
| A scan of 150,000 keys that one host had placed | 14.5 s, against 1.1 s for named keys |

Smaller faults:

- Dropping a client that has leftovers on a paused node held the GIL for 0.7 s, until the node woke.
- On 32 nodes with one pair free, puts with no `wait` took at most 81 ms. Five of twelve with `wait=10` took 0.5 to 1.5 s.
- A mapping that is not a `dict` had its keys stored as the values.
- `put-under` escapes the key that it prints, so with a prefix that is not ASCII, a plain `get` of that output misses.

## What held

- Five runs of 35 s drew from pauses, kills, lost segments and drains, with one, two and three copies. Two were on nodes that refused most values.
  They returned 130,000 keys and cancelled 6,900 awaited calls. No value was lost, wrong or left over.
- A client cut from its node, dropped replies, a cut between two nodes, and a node that stuttered: no call failed, and none took 0.1 s.
- A value of 1,100 MiB, calls of 150,000 values (also beside a pause), empty values and calls, bad prefixes and options.
- A job at its limit, a lone node, `near`, names after a fork, and saves and removals of the prefix beside a writer.
- Clusters upgraded from the fixtures of six releases.
- Queues, a limited queue's load, and weights beside a paused node behaved as in `3f245ef8`, on four and seven nodes. Each was run once.

The first try at leftovers on exit paused the head, and found none, even in a child that never sweeps.
An interrupted batch that waits for room is a surer source of them.

Not tried: a C++ program other than the command, thin links, clock steps, the loss of etcd, and separate machines.
