# Reading a key that is never quiet

## The problem

A copy with a write in flight cannot tell which value the last copy serves, so it says `Busy`, and the client tries the last copy.
During a repair the last copy is a joiner, which serves nothing. With eight writers on one key, the next write starts under the same
lock that ends the one before. So gets failed after 10 s, for as long as the repair lasted.

## Options

| Design | Why not |
|---|---|
| Ask the last copy for its version, as CRAQ does | A new exchange between nodes, and a joiner may not have the key |
| Park the read on the node until the write settles | The grant must then be made on the connection's thread, from another's. A read would also sit silent behind a dead copy, which its client takes for a fault of this node |
| Pause the writes for waiting reads | Readers that poll could stall the writers |
| **`Busy` names the write, and the retry names it back** (`080796b`) | Chosen, and the only one built. The node keeps nothing |

If the write now in flight is a later one, it began after the read did. What this copy has published was the last copy's value
at that moment, so the read may have it.

## What we got wrong

- A miss that passed a later write still claimed to cover every version so far, and so a joiner conceded the new value.
  Two of the first 1,500 seeds reported an eviction with room to spare. It now covers only the versions before that write.
- A key that is *removed* without pause could not miss either, since a miss must be recorded during a repair, and that
  needs a quiet key. A remove that has reached every copy now counts as the record.

## Why chaos had passed

It excused every error until the cluster was whole. Each fault now lists the partitions and clients that it strikes, and until when.
With a role that overwrites two keys without pause, and three kills:

| Build | Failed calls | Violations before | Violations now |
|---|--:|--:|--:|
| `dfb6289` | 15 in one run | 0 | 6 in another |
| `54a82f4` | 0 | | 0 |

The first full run under the new rule had 65 violations, and all 20 that it printed were one new fault. While one key of a batch had
no copy up, the leases of the others expired, and no time was left to take new ones. `2a6bd88` fixed that.

## `if_absent` during a failover

A retry that finds its key cannot always say so. The old head may have evicted the key and staged the first attempt, and a later merge
would then bring out a put that was refused. It used to give up at once. It now answers if the value is one that no head could have
evicted, or is of the new term, and otherwise waits for the old copy to be checked or replaced. Asking the other copies before staging
would close the gap, at a second trip between nodes for every such put that succeeds. That was not built.
