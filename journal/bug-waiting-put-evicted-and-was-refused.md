# A put waited at one copy, evicted there, and was refused by the other

**How it showed.** By reading, and then in `LargePuts.ThatWaitAtOneCopyWhileTheOtherFillsEvictNothing`.

**Cause.** A wait ended in real room, which evicts. The other copies' promises had been given back by then, and all promises of slots had lapsed, on a lone node too.
A promised put could also be held back by the claim of one that began to wait after the promise.

| Option | Verdict |
|---|---|
| Keep the other copies' promises through the wait | Not built. Many waiting puts would be promised all of a healthy node, [as they once held it](bug-waiting-put-emptied-its-other-copy.md) |
| Wait without a place in the queue, and ask all again | Not built. Two full copies would never say yes together |
| A wait ends in a promise, and then all are asked again | Chosen |

**Fix.** A question can queue. Its promise lasts as a reservation does, and to other puts those bytes are being written. Room is taken only just after every copy has promised bytes and a slot, and on all side by side.
A promised put passes the queue. On a lone node a put still waits for real room, and renews its slot each second.

A promise does not stop readers from leasing the victims, and a reader in a loop would then starve the put. So where that has happened on one copy, the put waits there for real room, and keeps every promise.

**Cost.** Two more round trips after a wait in a cluster, less one for each further copy. A large put that does not wait saves that one.

**What no order of steps prevents.** Readers may lease the remaining victims while a put is evicting, even on one node. The put then waits for them, or is `Full` if its `wait` is over. The only other way is to refuse those reads.
