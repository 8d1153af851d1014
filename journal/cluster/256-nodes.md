# 256 nodes on one machine

The goals were that 256 nodes form, stop and start within 15 s each, and that 12,800 clients which start together have no failed call. **The times are met. The clients came 1,024 at a time.**

These are three runs of `python -m bench.scale`, at "Give the known issues and limits one page", on an otherwise idle VM of 32 Zen 3 cores. Its host kept back 145, 38 and 0 core-seconds.
Nodes have 8 MiB and one control thread, and hold 20,000 keys, which were all right after each start.

| Step | Seconds | Nodes' and clients' CPU s | MB from and to etcd |
|---|---|---|---|
| Form | 3.5, 2.6, 2.3 | 69, 49, 43 | 18, 18, 17 |
| `stat` | 0.9, 0.9, 0.8 | 5, 5, 4 | 1 |
| Puts to every node, after one is killed | 0.24, 0.24, 0.21 | | |
| `leasehold stop` | 1.1, 1.3, 1.0 | 16, 17, 14 | 6, 7, 6 |
| Start | 5.6, 5.3, 4.0 | 98, 93, 72 | 93, 105, 115 |
| SIGTERM to all | 0.7, 0.5, 0.5 | 16, 14, 13 | 0, 2, 1 |
| Start | 5.6, 4.7, 4.3 | 118, 98, 88 | 92, 100, 99 |
| 12,800 clients are served, and none fails | 24.7, 15.9, 13.5 | 720, 522, 451 | 41, 27, 23 |

Idle, the nodes take 3.3 to 3.8 cores in all, and etcd 1.1 to 1.6, for about 2,100 requests a second.

## What this does not show

A node still has about 500 descriptors, so sockets between nodes grow with the square of their number. There was no load, and no rack was lost.
Whether 256 separate machines behave alike was not tried.
