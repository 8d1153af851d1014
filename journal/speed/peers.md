# Peers in the cluster's shape

## The problem

The earlier comparison had one or two servers and one copy. Users run 60 nodes, two copies and remote clients. A rough trial in that shape had
memcached ahead of Leasehold, but losing 0.1% of its objects, so by `relay`'s rules it sustained nothing. Beating that would have meant little.

Unless a table says otherwise, its figures are single 3 s runs on an idle 32-core EPYC VM, with 60 servers, 20 GiB and loopback TCP. They come from two VMs,
whose hosts took back up to 15% of the processors' time, so differences under a tenth mean little. `97e9db6` and `b8a8f54` have the script.

## The client

- A call queues everything, sends to all servers without blocking, and then takes the replies into one buffer.
- memcached's client writes both copies and waits for both. It reads one, and tries the other on a miss, since the two evict apart.
- Valkey's writes to the primary, and ends each primary's part of the call with one `WAIT 1 0`.
- A reader keeps to one copy of every shard, so it calls 30 servers and not 60. With fixed pairs that gave 124,000 and 122,000 objects a second.
  With each second copy on the next server of a ring it gave 122,000 and 121,000, with 0.3 more messages. Pairs are also Valkey's shape.
- It sends with `sendmsg`, as the usual libraries do. Splicing its puts [should help it](roofline.md#by-reference), and was not tried.

## Losing nothing

I expected slab classes to be the cause: sizes run from 16 B to 8 MiB, and a 512 MiB server has few pages for the rare ones. They were not. This is
one such server with no second copy, on a busy machine, for 8 s at each rate. A server's share of 150,000 objects a second is 5,000.

| Reads lost, at puts/s | 3,000 | 10,000 | 14,000 | 18,000 |
|---|--:|--:|--:|--:|
| Defaults, with the segmented LRU | 0 | 2 | 42 | 8,853 |
| Flat LRU (`no_lru_maintainer`) | 0 | 0 | 0 | 0 |
| The same with no slab moves, and with growth factors of 1.5 or 2, or chunks of 16 to 128 KiB | 0 | 0 | 0 | 0 |

So the slabs keep their defaults, and the LRU is flat. That also took a quarter off the server's CPU. The rough trial's own losses were not
reproduced at its rate. At 20 GiB one later run lost one read, at 135,000 a second in groups, which is above the rate that it sustains. Closed loops whose readers
fall over a second behind lose objects in any store.

## Threads and clients

Thousands of objects a second in the closed loop, with 16 writers and 32 readers unless others are given.

| memcached | Independent keys | Groups of 64 |
|---|--:|--:|
| **One thread each** | 128, 124, 140 | 154, 167 |
| Two threads | 121 | 166 |
| In a scheduling group of its own | 106 | 169 |
| Segmented LRU | 114 | 145 |
| Deleting after the last read | 114 | |
| Version 1.6.38, beside 140 and 167 | 140 | 168 |
| 16 + 16 clients | 126 | 151 |
| 32 + 32 | 124 | 164 |
| 24 + 48 | 105 | 150 |
| 8 + 12 | 91 | 132 |

At a fixed rate, *fewer* readers are better, because each then has more reads due at a tick and they share messages. Put p99 in ms:

| Writers + readers | 60,000 a second | 85,000 | 85,000, second VM | Groups of 64 at 110,000 | At 135,000, second VM |
|---|--:|--:|--:|--:|--:|
| 32 + 24 | 8.5 | 13.6 | | 9.4 | |
| 64 + 24 | 7.8 | 11.7 | | 7.7 | |
| 64 + 16 | | | | | 12.7 |
| 64 + 12 | 8.2 | 11.7 | 14.4 | | |
| 64 + 8 | 7.8 | 8.7 | 10.4 | | 17.0 |
| 64 + 6 | | | 11.3 | | |

So a search has 64 writers, with 8 readers for independent keys and 16 for groups, for every store. With the earlier 32 + 24, a search held 72,890 for 10 s.

## Proxies

Debian has twemproxy but not mcrouter, and Debian 12's memcached is built without its proxy, so that was built from Debian 13's source (1.6.38).
Clients shared the proxies evenly. memcached's proxy wrote both copies itself. twemproxy cannot, so its clients wrote to two pools.

| Independent keys, closed loop | Objects/s | Messages | Switches | CPU µs |
|---|--:|--:|--:|--:|
| **No proxy** | 122,000 | 5.2 | 1.2 | 194 |
| 4 twemproxies | 35,000 | 6.2 | 1.4 | 254 |
| 8 | 55,000 | 6.6 | 1.6 | 313 |
| 16 | 69,000 | 7.0 | 1.6 | 365 |
| 12 of memcached's, with one thread | 55,000 | 9.6 | 4.2 | 406 |

The clients' own CPU fell by half, but every byte crosses two more sockets, and [bytes are most of the cost](roofline.md). At 40,000 a second,
twemproxy's put p99 was 21 ms at best. Neither is kept. Five of six runs through memcached's proxy ended with "CLIENT_ERROR parsing request" or a reset,
on requests that memcached itself accepts. The cause was not found, so its figure rests on one run.

## Valkey

| 30 primaries and 30 replicas, thousands a second | Independent keys | Groups of 64 |
|---|--:|--:|
| **One thread**, 16 + 32 clients | 81 | 104 |
| 32 + 32 | 95 | 113 |
| 16 + 32, with `GETDEL` for the last read | 86 | 112 |
| Two I/O threads | 41 | 80 |
| 32 + 24, second VM: as above, with small pages, and with eager frees | 95, 91, 90 | |

It missed 10 ms at both rates tried, and its put p99 was *worse* at 5,000 a second (45 ms) than at 30,000 (17 ms). I first suspected eviction and huge pages, and neither
mattered. The 40 ms was a delayed ACK: `strace` shows that a 9.1 replica never sets `TCP_NODELAY` on its connection to the primary, so its answer to `WAIT` can sit
behind Nagle's algorithm. Replicas now connect from an address whose route has `quickack`. With single 1 KiB puts on four servers of a busy machine, that took the
p99 from 41 ms to 3.2 ms. The table is from before that change.
