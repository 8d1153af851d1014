# What a thin batch costs, and the sustained rate

## The problem

With independent keys on 60 nodes, Leasehold relayed two thirds as much as memcached in the closed loop, but sustained only a third as much at a put p99 of 10 ms.
A search for that rate is steered by any one stall, so it could not say why. These trials ran at fixed rates instead.

All are from idle 32-core EPYC (Zen 3) VMs with Linux 6.18, in runs of 2 s that took turns. Only figures in one table share a VM. No run had a wrong, failed or lost object.

## Polling made the tail

| Put p99, ms, on a VM whose host was busy | 30,000 a second | The same, no agent | 60,000 | The same, no agent |
|---|--:|--:|--:|--:|
| Polling as it was | 35 | 69 | 168 | 38 |
| No polling | 11.6 | 9.1 | 20.8, 14.1 | 16.5 |
| No polling, and a time slice of 200 µs | 10.0 | | 16.7 | 12.3 |
| memcached | | 7.2 | | 11.9 |

At these rates a node hears something about every 250 µs. That is inside the 300 µs for which it polled, so polling seemed to pay, and 60 nodes all tried it on 32 cores. The closed loop hid this,
since a full machine stops them sooner. On a second VM, polling for at most 50 µs was as good as never polling, with `sched_yield` or without: 8.5 to 12.6 ms at 50,000 a second, against 8.5 to 9.4.
I had suspected the agent and then the yield. The length was the cause. [The rule that came of it](one-node.md) also has to suit one node.

## The agent lengthens it too

At 50,000 a second, in twelve pairs of runs, the put p99 was 8.8 to 26 ms through the agent and 7.2 to 12.6 without, and the agent was the worse in every pair. It cost 115 µs for each object, nearly all in wake-ups: a batch
wakes each of its eight threads, for the requests and again for the releases. In the closed loop the two were level. So the search now runs without it, and the manual says where it pays.

The search also had 8 readers, which fell behind at about 58,000 a second. It now has 12, for every store. 160 writers in place of 64 changed nothing.

## Trials

Closed loop, without the agent, in thousands of objects a second. The losers are in `2e80d5b`.

| Trial, each alone | Without | With | Messages for each object | CPU µs for each | Kept |
|---|---|---|---|---|---|
| A key is looked up at the copy that its batch asks anyway (`540d6d8`) | 84, 87 | 94, 92 | 7.55 to 7.15 | 350 to 332 | Yes |
| The same, through the agent | 90, 92 | 93, 92 | 4.6 both | 325 to 321 | |
| Nodes in fixed pairs, with one head, as memcached's are | 94, 92 | 104, 103 | 7.15 to 5.9 | 332 to 293 | No |
| Releases wait in the kernel for the next request (`MSG_MORE`) | 92, 88 | 96, 89 | 7.05 to 6.1 | 339 to 326 | No |
| No leases, so no releases (`--leases false`) | 92, 87 | 96, 98 | 7.1 to 6.2 | 347 to 314 | It is what `get_many` does |
| The nodes with the most bytes are sent to first | 92, 87 | 92, 88 | | 347 to 339 | No |
| The client sleeps on one reply, then looks at all | 94, 90, 94 | 101, 91, 94 | | 326 to 315 | No |
| Huge pages for the heap | 94, 92 | 81, 96 | | 332 to 341 | No |

**Gathering** costs nothing, since either copy may answer. The first key still goes by the client's own lot, so hot keys use both copies. Choosing the copy that most of the batch's keys have would
cover a little better, but every reader of one set of keys would choose alike. The trial had no limit. On two nodes it sent a whole batch of 64 to one, so a node now draws keys only until it has eight.
On six nodes it could then leave a batch with three, which is too few for the agent, and a test of the agent failed in about a third of its runs. So it now begins once a batch has four nodes.

**Pairs** gain most, and at 50,000 a second took the p99 from 9.1 and 9.4 ms to 7.2 and 9.8. But a lost node then has one source, so its repair takes [twice as long](../cluster/placement.md#few-partners), and that one node
takes all of its reads and writes meanwhile. On 60 machines something is always restarting, so I kept two partners each way.

**Releases** are a quarter of a node's wake-ups on paper, and I expected a quarter of the cost. Holding them saved 4% in the closed loop and 6% at 60,000 a second, and did not move the p99. Probably many find the node
awake already. That bounds the designs that would keep P2, and I built none of them:

- A node that runs short of room could ask for the held releases. Linux does not send corked bytes merely because data arrives, so each client would need a thread that listens.
- Releases could go by UDP, in one system call for a batch. A firewall would then break P2 silently.
- `SO_RCVLOWAT` could let a release arrive without waking the node. It saves no packet.
- A client could keep a small value and take no lease. A leaked lease would then hold no memory, which changes the job and P4.

**Sleeping on one reply** was to save the client a wake-up for each node. It saved 0.1 switches for each object: on a full machine the client seldom runs before most replies have come.

## What is left

In the closed loop an object cost 315 µs, against memcached's 185. By a profile:

| µs for each object | Leasehold | memcached |
|---|--:|--:|
| Servers, in the kernel | 113 | 98 in all |
| Servers, in their own code | 61 | |
| Clients, in the kernel | 87 | 86 in all |
| Clients, in their own code and the harness | 40 | |
| etcd, timers and the rest | 14 | |

A batch of 64 puts is 40 exchanges with heads and about 50 between nodes, where memcached's is 53. Reads add a release to each exchange. That is 7.1 messages against 5.2, and 2.5 switches against 1.2, which by
[the roofline's prices](roofline.md#measured) is 47 µs. The rest is flat. Apart from copies, checksums and the index of prefixes, no function has 1% of the machine: 60 nodes take turns on 32 cores, so each wakes to cold caches.
Plain sockets with no store at all reach 1.1 to 1.5 times memcached with these calls, so twice its rate needs calls that are merged, which is what [groups](groups.md) and [queues](../queues/queue.md) are.

## Three builds in turn

One VM ran `compare.sh cluster` at `b86de04`, with `--older` builds of the baseline and the release, and then `compare.sh sustained`. [The manual](../../docs/performance.md#the-main-job-on-60-nodes) has both commands.
Each older build ran its own benchmark, with `--fetch-threads 1` as the new one has. Every run is here, in its order, and rates are in thousands a second.

| Closed loop, 5 s | Independent keys | CPU µs for each | Put p99, ms | Groups of 64 |
|---|---|---|---|---|
| `a63d8f8`, the baseline | 63.0, 70.1, 67.1 | 447, 425, 446 | 27, 24, 25 | |
| `dfb6289`, with `--no-stations` | 60.4, 62.0, 61.2 | 478, 485, 492 | 32, 34, 32 | |
| `b86de04`, through the agent | 71.4, 89.2, 93.4 | 358, 321, 311 | 22, 17, 16 | 180, 188, 197 |
| memcached | 128, 141, 147 | 199, 196, 195 | 14, 13, 12 | 163, 170, 168 |
| Valkey | 86.2, 88.3, 90.0 | 286, 291, 289 | 21, 20, 20 | 104, 104, 101 |

By the medians, the new build relays 1.46 times as much as the release and 1.33 times as much as the baseline. The older builds' CPU is their figure for an operation, times 2.5.
The host kept back 35 core-seconds in the 33 s of the new build's first turn, and 30 in the other 358 s. That turn was only 1.18 times the release's, and lost to Valkey.

**The closed loop shows no gain from the work above.** [On an earlier VM](one-node.md#the-cluster), `d148ba4` relayed 102,000, which was 0.68 of memcached's rate and 1.6 times the release's. Here the ratio to memcached is 0.63.
With groups it went from 1.21 to 1.12. The peers were 4% to 10% slower on this VM, and Leasehold 11% to 12%. `d148ba4` did not take a turn, so these runs cannot tell a small loss from a difference between VMs.
A third VM settled that, with `2f4e674` and `2cd3622` in turn for 3 s each: 91, 97 and 101 thousand against 101, 98 and 99, and with groups 204 to 207 against 203 to 205. They are level.

| Sustained for 5 s, without the agent | Independent keys | CPU µs for each | Switches | Groups of 64 |
|---|---|---|---|---|
| `b86de04` | 48.5, 46.7, 54.5 | 429, 451, 419 | 5.1, 5.1, 4.5 | 138, 144, 144 |
| memcached | 95.3, 92.5, 89.0 | 181, 183, 189 | 1.8, 1.8, 1.8 | 125, 124, 122 |

The gap is 1.9 times, where [the earlier searches](one-node.md#sustained-rates) gave 2.8 and 3.8. The method changed as well as the code: those had the agent and 8 readers. The host kept back 27 core-seconds in these 563 s.
Every trial that missed did so on the put p99 alone. Six of the twelve first confirming runs missed, two of Leasehold's and four of memcached's, and each then held at 7% less.

Each search begins with a closed loop of 3 s. Without the agent, those gave 88.2, 94.4 and 99.9, against memcached's 143, 146 and 149. That ratio is 0.65, so the agent is still level here.

## After the changes for restarts and for one node

Peer links are now read several times in a turn, a retry fences only its own write, and tasks keep writes and lookups apart. None of that moved the closed loop on 60 nodes of one machine.
These are four turns each, in alternation, of `compare.sh cluster --gib 30 --turns 1 --only leasehold --groups 1`. No answer was wrong or lost.

| Commit | Thousands relayed a second | CPU for each, µs |
|---|---|---|
| 997f600 | 93.5, 98.5, 96.9, 98.5 | 313, 284, 293, 291 |
| c822732 | 98.0, 99.7, 98.9, 100.0 | 286, 283, 285, 288 |
