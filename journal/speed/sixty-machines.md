# The rebuilt cluster on 60 machines

The figures and their method are in [the manual](../speed/earlier-figures.md#on-60-machines), and the trials of the agent in [its entry](agent.md#on-60-machines). Rates are from `5791433`,
the first two fault runs from `c67367f`, and the weights from a build of a few minutes later. The fixes that came after those were not timed on these machines.

## Against the release

| Independent keys, for each node | Runs |
|---|---|
| `dfb6289`, without stations | 588, 614, 620 |
| `5791433` | 959, 910, 893 |
| memcached | 1,532, 1,554, 1,579, 1,623 |

That is 1.5 times the release, and 0.58 of memcached, where the release had 0.39. The two builds ran in blocks, not in turn, since each needs the cluster formed and filled again.
The later two runs of the release began 3 s late on some machine. Groups at 60 machines keep 87% of their rate at 6, and independent keys 62%.

I had first compared at 10 clients a machine, where the ratio is 0.72. That flattered us: memcached gains a fifth from twice the clients, and Leasehold nothing.

A segment in `/dev/shm` costs 8% here. My guess is that it lacks huge pages, which matter more under nested paging. That was not tested.

Those runs were repeated on other VMs at `e9b0cd5`, with the stores in turn, after [lookups were gathered](thin-batches.md):

| For each node | Runs | Earlier |
|---|---|---|
| Independent keys | 925, 894, 898 | 910 |
| The same, without the agent | 828, 821, 825 | |
| memcached | 1,415, 1,436, 1,423 | 1,570 |
| Groups of 64 | 1,395, 1,376, 1,398 | 1,515 |
| memcached, groups of 64 | 1,760, 1,790, 1,777 | 1,915 |

These VMs were slower, and the ratio for independent keys went from 0.58 to 0.63. I had thought of removing the agent, since it gains nothing on one large machine. It stays for the 9% here.

## Faults

- The first run offered 800 a second, which I took for 80% of a peak of 1,029. That peak came from a run that began late on some machines. The true one was 858, so writers were behind before any fault.
  Even so, no healthy node was marked down, and nothing was wrong, failed or lost.
- At 680, with this build, a killed node gave a put p99 of 2.5 s, a node that ran a tenth of the time 15 s, and a rolling restart 67 s, with 27 failed calls. At 500 the restart gave 6.5 s, and none failed.
  [slow-nodes.md](../cluster/slow-nodes.md) and [rolling-restarts.md](../cluster/rolling-restarts.md) have what was done about those, and the later runs.

## The queue

Among 60 machines a queue relayed 38% of what it did among 6, for each node. It sent 48 outer segments for each item against 26, and one crossing of the bytes is about 20.
So at 60 nearly every item was taken on another host, and at 6 about a quarter. This agrees with the namespaces, and shows that saturated links are not needed for it: busy cores are enough.
[That is mended](../queues/queue-speed.md), and 60 now keep the rate of 6.
