# Reading round a slow copy

**A second try now races the first, asks for no value, and comes after 10 to 60 ms in calm. Repeated lookups were never why links carried too much: they brought 0.03% to 0.4% of the bytes read.**

Models did this work, on four cores of a machine whose load average was 15 to 200. So the counts of bytes are firm, and the waits are rough.

## The problem

- Reads of small values all went to a pair's tail, so one slow tail held its pair's whole load.
- A silent lookup was given up after four times the slowest recent round, and the last sound copy was given 1 s. A fetch waited for the map or 3 s, and then began again.
- A refresh of the map asked one node, and doubled its timeout if that was in a dead rack.
- On 60 machines Leasehold sent 10% more than memcached. The suspect was that a repeated lookup brings its value twice.

## The suspect was innocent

Twelve hosts of `bench/hosts.sh` ran `relay` in closed loops on links of 200 Mbit/s. A patch that was not kept logged each grant that came after its lookup had been given up.
Those were 32 grants and 0.7 MB, of over a gigabyte read. With no hedging at all, a byte put by reference crossed 3.2 links, beside 3.3 with it.
Once [every node headed](../cluster/replica-sets.md) its own writes, that was 2.4, as for memcached placed alike.

Named keys show 4.3 to 4.9 crossings in closed loops, and 3.4 at a fixed rate below saturation, which is memcached's figure. Their puts wait seconds in a run of 8 s, so the excess may be bytes of puts that ended after the run. That was not traced.

## Choices

| Question | Chosen | Rejected, by reasoning unless a number is given |
|---|---|---|
| Which node of a pair? | The one with the higher hash of its id and the client's salt, unless the other's waits are under half as long | The tail: both nodes now head. A draw for each key: a batch wakes twice the nodes. A draw for each call: twice the connections |
| Give the first request up, or race it? | Race. The second try can then come early, since it never makes an answer later | Giving up: with two slow copies a key goes to and fro, and each turn brings the value |
| What counts from a second try? | Only a grant | Its miss or its `AskHead`, which need the first copy anyway |
| How is a value kept from crossing twice? | The second try asks for none, nor does a lookup at a node that was just overtaken. That node is told, and leaves out what it has yet to send | A deadline in the lookup: a reader knows a node's clock to seconds. Closing the connection: its grants would never be released |
| A fetch that stalls | The get leases the same version elsewhere, and keeps each stretch whose stamp it has read | Keeping each chunk that matched its checksum: 64 KiB lost at most, but safety would rest on a clock and 32 bits |
| A lease that the program holds | It still fails with its node | Reading elsewhere: P5 says that it fails, and a silent node may be dead |
| One record of waits for reads and placed puts? | Two | A put's wait is its chain's, and includes waiting for room |

## A wrong first design

The hedging time first had one rule: a quarter longer after a round with a second try, and a 256th shorter after one without. That settles at one round in 60, as a unit test showed.
But a reader on saturated links makes a few dozen rounds in a run, and each began at 10 ms. Second tries were then common, and often won because they are small.
So the time is now also at least four usual rounds, and starts at 60 ms.

| Late grants, for named and placed keys together | Before | First design | With the floor |
|---|---|---|---|
| 100 Mbit/s, load average up to 200 | 2.3 MB, 0.4% | 52 MB, 7% | Not run |
| 200 Mbit/s | 0.6 MB, 0.03% | Not run | 4.3 MB, 0.2% |

So earlier second tries cost a little more than before. In the second row both builds relayed the same, 313 and 315 by reference and 128 and 131 named. Its nodes of 48 MiB were too small for the readers' lag, and both evicted about 5,000 objects before they were read.

## What it gains

Two of twelve hosts had half of 200 Mbit/s, at fixed rates. Each cell is one run.

| | Before | After |
|---|---|---|
| Named keys, 80 a second: read p50; p99, ms | 47; 1,426 | 2; 344 |
| By reference, 220 a second: the same | 48; 5,604 | 36; 4,178 |
| The same: relayed for each host; with no slow link, 213 | 199 | 208 |

The gain by reference is small, and was not traced. The benchmark reads under leases, which cannot move.

The simulator now holds each read of a quiet key to 100 ms through a kill, a pause, a stall, a cut and a lag. Before, 62 of 120 seeds broke that or its check of lagging copies, and now none of 200 do.
On six real nodes, four lightly loaded readers of kept keys waited at most 39 ms through a kill and 20 ms through a pause, beside 21 ms in calm, in one run each. No run was made at 70% of peak.
A get of 64 MiB whose connection stalled after 40 moved 113 MiB before, and moves under 80.

## A bug that the race exposed

The simulator found a late grant that was never released. The handler of one reply sent a release, the send failed, and that closed the connection under the replies that had come with it. A send now leaves that to the reader of the connection.

## Results as they come

`get_each` gives each chain's keys a task, which makes one attempt at 64 at a time. A key that is large or needs a retry moves to its own task.
A task for every key would be simpler, but sends a message for each. Streaming from inside one lookup would have needed a second copy of the get's retries.

| From Python on one node; the best of 7, ms | `get_many` | `get_each` | Awaited |
|---|--:|--:|--:|
| 64 of 26 KB by TCP | 0.8 | 2.0 | 2.3 |
| The same with `reads=1` | 0.8 | 4.2 | 5.0 |
| 20,000 of 100 B by TCP | 35 | 66 | 65 |
| 16 of 8 MiB by shared memory | 24 | 71 | 76 |

It is read into fresh memory and copied again, since its tasks may not take the GIL, and each read counts alone.

## Left open

- A miss needs every copy, also for a key that was written once: each copy evicts by itself. So misses still fail while only clients cannot reach a node.
- A get of 4 MiB or more through a mirror still waited for the map, or 3 s. It [now moves](../testing/reads-and-packing-as-a-user.md#a-mirrored-get).

## The exact rules in 0.4.0

A client takes the first of these that applies.

| Copy | When |
|---|---|
| The head | The last key with the same first word had `reads`. Only the head grants such a key |
| The one on its own host | That node has neither failed in the last 3 s, nor been overtaken in the last second |
| The quickest | Its recent waits are under half those of the client's favourite, less 4 ms |
| Its favourite | Otherwise |

Each client has a favourite node in each pair, chosen at random, so a batch wakes one node of a pair and the clients together use both. Values over 512 KiB are spread over the copies by partition instead.
A node that heads no partition, has failed or has been overtaken is asked last. A node's waits count half as much after each second, so a slow one is tried again every few seconds.

### When that copy is silent

| Step | After | Then |
|---|---|---|
| A lookup or `contains` | The hedging time | Another copy gets a *second try*, and the first answer wins. Only a grant counts from the second |
| A get's fetch | The hedging time | The get leases the same version at another copy, and fetches the rest there. If the value has been replaced, it begins again |
| The same, through a [mirror](../../docs/architecture.md#mirrors) | The hedging time, at least 20 ms, with no piece finished | The get pings its node. If that has no answer in the hedging time, the other pieces come from another copy |
| A handshake | The same, and at least 50 ms | As for the step that needed it |
| Asking for the map, or the first seed | The hedging time | Another node is asked too, up to four in all |

The *hedging time* is from 10 ms to 1 s, and starts at 60 ms. It is at least four of the client's usual lookups, and grows until at most about one call in 60 has a second try.

A second try asks for no value over 4 KiB. A node that is overtaken is told so, and leaves the values out if it has yet to answer.
Bytes still cross twice if they had left the first node: up to 512 KiB for a lookup, and for each of a fetch's two connections 4 MiB or an eighth of its bytes, plus what the sockets hold.

A read under a lease that the program holds cannot move, since a silent node may have crashed, and its tokens must then fail.
