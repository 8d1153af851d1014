# Failing over on evidence

## The problem

On 60 nodes at 70% of their peak, the slowest put took 0.7 s at a clean restart, 1.0 s at a kill and 1.8 s when a machine went silent. A batch touches nearly every node, so
88% of put batches waited. The goals were 50 ms above calm, 0.3 s and 0.8 s. At low load the time went here:

| ms | Kill | Silence | Clean stop |
|---|--:|--:|--:|
| Noticing, and the first edit | 120 | 340 | 25 |
| Waiting for the node to register again | | 700 | |
| The fence | 660 | 660 | |
| The second edit | 80 | 60 | 210 |

Shorter timeouts would turn a busy machine's stalls into faults. So no timeout changed: a process that is only paused is treated as before.

## Options

Only those in bold were built.

| Event | Option | Result |
|---|---|---|
| Kill | Take a refused connection for death | A firewall refuses too, and the node would serve old values |
| | Read leases of 0.2 s from a partner | Any stall of 0.15 s, of either node, would stop reads |
| | A second process that says farewell | It dies with its container |
| | **The kernel's FIN on an idle connection that the node never closes** | No fence is needed. Firewalls send resets, and a relay cannot sign it |
| Silence | Mark it down once its kernel stops answering | A watcher that is itself cut off would take a sound node out |
| | Count the fence from the erasure of its registration | It could go on serving on its peers' word |
| | Count it from the watcher's last ping | About 0.2 s better. But each stall of a watcher would need a write to etcd, and the rules for serving without etcd would change |
| | **Name it in the map as a suspect once its kernel answers no SYN. A suspect does not renew its time** | The two waits overlap. Overload makes no suspects, since kernels go on answering |
| Clean stop | Mark its copies as leaving, and then drop them | Two edits, which every node must adopt |
| | **It stops answering reads by itself, says so, and goes on with writes** | One edit. The copy that stays refuses its old term |

### Whose FIN it is

At first, relays were ruled out only by comparing both ends' addresses and ports. A transparent proxy keeps those. Behind one, built with nftables' `tproxy`, a node that was cut off was replaced with no fence.
It gave an overwritten value in four runs of four. In a fifth it was still shut out 60 s after the cut had ended.

| Option | Result |
|---|---|
| Assume that there is no such relay | Sidecars and WAN accelerators can be such, and users may not know of them |
| Keep the fence after a FIN | Safe, but every kill costs 0.66 s more |
| Also ask for a refused connection | A proxy that has died gives both |
| Compare the SYN's timestamp or TTL | A relay may copy them |
| **Have both kernels sign the lifeline's packets (`TCP_MD5SIG`)** | The watcher's kernel drops a relay's FIN. It needs no privilege and no extra message. Where signatures do not get through, the fence applies |

At first the key was no secret from a relay that read the handshake. It now [comes from the cluster's secret](../bugs/bug-lifeline-key-in-the-clear.md).

## What it gains

Twelve nodes, etcd and the clients shared four cores of a Zen 5 machine at a load of 60 to 300. `relay` ran at 70% of each build's own peak, which was 9,300 and 16,800 puts a second.
The newer build has other changes too. Each figure is one run's slowest batch of 64 puts, where calm was 37 ms. No call failed, and no answer was wrong.

| ms | `17c5203` | Now | Goal | Limit in the simulator's tests |
|---|--:|--:|--:|--:|
| Kill | 1,165 | 210, 224 | 300 | 150 |
| Silent machine | 2,186 | 965, 1,019 | 800 | 950 |
| Clean restart | 592, 641 | 503, 762 | 87 | |

Thirty nodes on those cores gave 386 to 435, 1,321 to 1,355 and 493 to 664. Sixty were not timed. At twice the peak the map did not change, in one run of 4 s.

The stop is now cheap: 0 to 25% of batches took over 100 ms in its first half second, against 43 to 86%. The return is not. It takes over ten edits, and each new term holds puts until both copies
and the client have it. At a fifth of the peak, the slowest batch took 37 and 104 ms around the stop, and 142 and 164 ms during the return.

## What failed

- The first lifeline made room for new watchers with the usual `hang_up`, which sends a FIN before its reset. Its unit test showed that this would have declared a live node dead.
- A node that departs sees itself become an old copy, which a stopped one never did. It then cleared the segment's note that it had been whole, so its next process took back
  values that it had evicted, and evicted others: 6 to 19 of 10,500 plain objects went in a rolling restart. Two bug cases showed it, and the simulator did not, since eviction is lawful.

## Following the map

| Cost | Cause | Now |
|---|---|---|
| A restarted node read 4 MB from etcd | It holds a map back for 0.66 s, and read the whole log again at each poll meanwhile | It reads what follows the map in its segment, once. A first read that times out backs off |
| Each starting node dialled every other | It pinged all, to learn whether etcd had gone back | It pings eight, and all only if most of those are silent |
| Nodes that awaited a first map each read every registration at each poll | Only a complaint in the log needed that | Every 2.5 s |
| Each edit had each node encode 4,096 partitions, and work out its role in each | | It saves the changes, and skips the partitions in which it has no part |
| 74 threads in an idle node | gRPC starts one for each core, and three pools were full from the start | gRPC is told of one core, and pools grow on demand: 34 |

An idle node's CPU did not fall: 24 ms a second before, and 25 after. Most of it is waking for ticks, pings and polls.

**A whole restart behind a short link to etcd still collapses.** I had guessed that the repeated reads were its cause. But such a restart changes every partition in each of several edits, and every node reads each.
With 30 nodes behind 50 Mbit/s, none was ready after 20 s, before or after, and etcd sent 429 and 460 MB. Backing off all slow polls of a starting node ("Back off every slow poll of a starting node", reverted)
gave 331 MB in 40 s, and none ready. Those edits must pass between the nodes, or be compressed.

Three things are still quadratic. Each node writes to each new head, since heads learn the longest lease that way. Each `stat` reply lists all members. And a queue's wants go to every peer each second.

## Half-broken machines

A port with too small an MTU passes pings. A node that has been taken out must now exchange 20 KB with each peer before it returns. That alone left the case failing:
a complaint names two nodes, and nothing said which was at fault. So a node whose writes are stuck pads its pings too, and answers on links that keep breaking no longer excuse a stuck write.

For a blocked log, spdlog's asynchronous logger would lose a crash's last lines and hang at exit, and a `poll` before each write misses a hung file system. A line now waits up to 0.1 s for a writer thread, and not at all behind a stuck one.
