# Things that come late, or not at all

Each of these was made to fail in a test before it was changed. Only the chosen fixes were built.

## Two drains

The command checked statistics that lag. The node now reads the map and the waiting orders in one
transaction, and writes its order by compare-and-swap on one key that every drain writes. A check in the
editor would have been simpler, but the operator would have been told yes, and then ignored.

## A count behind TCP's backoff

A link was given up after 2 s of silence with a request unanswered. Hints have no answer, and a write
into the kernel's buffer counted as a sign of life. So a link could sit in TCP's backoff through a cut,
and hold up the first count after it. In a test such a link was still there after 30 s. Links now have
`TCP_USER_TIMEOUT`, and a connect is tried again after 0.5 s.

That this caused the 1.01 s of [chaos.md](../testing/chaos.md), bug 7, fits the record and is not proved: the run
cannot be replayed. On slow, lossy links the longest put was 0.6 to 4.0 s with the change and 1.5 to
3.7 s without, over the same five faults.

## A lost hint

2 of 10,000 seeds ended with one copy keeping an object for which another had seen every lease.

| Design | Why not |
|---|---|
| Acknowledge hints | Adds a reply and a record to every read of a rollout |
| Send totals again when a link breaks | The first hint may still arrive, and count twice. That evicts an unread object |
| The granting copy tells the others when the object is spent | It may have evicted the object by the time that it can be heard |
| **The keeping copy asks, slowly and for ever** | Chosen. "Spent" is final, so it may be late, lost or repeated |

If each copy has missed some lease, or the granting machine is gone, no copy knows that all were
granted. Only a grant that waited for the other copies would close that.

### Why a grant still does not wait

Suppose that A is cut off from B, grants a lease whose reader then dies, and is lost. B is in the same state as if
nobody had asked. So whatever B does with that object, it also does with one that was never read. A design can have
only two of these: no eviction before k leases, no object that stays for ever, and grants while a copy is out of reach.

None of these was built.

| Design | What it costs |
|---|---|
| A counted grant waits until the other copies have heard of it | A trip between nodes in every read of a rollout. And those reads would stop for a failover as puts do: 3.0 to 3.5 s after a kill, where they now stop for 21 to 48 ms ([cluster.md](../../docs/performance.md#failover)) |
| It waits, but only briefly | The same trip, and the wait is given up in just the faults that lose hints |
| Evict, after some long time, what has lived through a fault | Evicts unread objects. A `ttl` does this for those who want it |
| Acknowledge hints in the background, or keep a count for each copy | Covers copies that each missed a lease, but not a lost granter. Needs a record for each read, or a new segment format |
| An old copy says what is spent before it is erased | Covers a granter that was cut off and replaced, if that word is not lost too |

The trip was measured by a stand-in: a remove of an absent key, which goes to the other copy and back, beside a
`contains`, which does not. Three nodes shared eight busy cores, with TCP over loopback and 20,000 calls in each of four runs.

| | p50 | p99 |
|---|--:|--:|
| `contains` | 25–35 µs | 133–267 µs |
| The remove | 53–134 µs | 172–994 µs |
| `lease` of a `reads=1` object | 38–61 µs | 142–374 µs |

So waiting would add 28 to 99 µs to a lease, which is 70 to 160%. The stall weighs more: every failover would stop the main
job's reads, and break the 100 ms that is promised. What waiting would save is small. A counted hint leaves before
its grant, so a crash of the process loses none that an open link can take. An object stays only if its lease was granted in
the few seconds of a cut or as a machine died, and its reader also never released. `remove_prefix` or a `ttl` still frees it.
A reader that lives now [reports its lease](read-counts.md#a-lost-machine).

## A ttl that gains time

1 of 10,000 seeds served a value over a skew bound after its ttl. A put that is under way is right to count
from its arrival. One that repair sends has been stored before. Subtracting an estimate of the delay could
end a ttl early, so the receiver only bounds it: the frame carries ticks that the sender has heard from it,
and one that is too old is sent again with what is left.

## A restore with no slot

Tombstones wait for the restore, and a kept value waited for a slot. Refusing puts before the table fills
only moves the limit. A cursor in the map frees the tombstones behind it, but there may be none yet. So
the chain asks every holder to forget a key, and then drops its tombstone. That needs them all up, but
costs no copy. A delayed frame of the restore could then bring a key back, so those are now fenced by link.

## Reads that waited 9 s

With both holders down, a fresh chain starts after 3 s. When they return, a key was unknown until the
restore happened to reach it. A copy that is asked for such a key now asks the holder for it. With repair
slowed to one key in 4 s, 50 keys went from timing out to being read at once. The run on separate machines
was not repeated.

## Losing etcd during an edit

There were three causes.

- **Some nodes had the new map and some had not**, so they could not vouch for each other. A map that any
  node has adopted is in etcd, so they now pass it on.
- **The editor would not vouch after an edit of unknown outcome.** The belief was that any unseen edit is
  a danger. It is one only once a node that could edit next has seen it, and those are the members and the
  nodes that it admits. So they are all asked. Putting a map back into an empty etcd keeps the strict rule.
- **Only an edit could end a handover.** A head cannot simply time out, since its report of being quiet
  stays in etcd. Now only a map's author completes its handovers, and it promises not to when asked to vouch.

An edit that may have completed a handover still holds up those puts. The head would have to take writes
in an order that may already have been reversed.
