# A pair at its limit, and the cost of one key, at `3f245ef8`

## The question

Sixty nodes on 32 cores are always cold, so perhaps the gap to memcached comes from that. A node of a real cluster has cores of its own and thousands of clients. **The gap stays: a saturated pair relays 0.65 of memcached's rate, and nearly all of the excess is outside the kernel.**

Two pinned, full nodes served 3,072 clients over loopback, with 1 to 3 keys in a call. Models made these runs, on 32 idle Zen 3 cores ("quiet") and on eight Zen 4 cores of a busy machine. Each change was behind a switch. None of them is in the product yet.

| Quiet | Cores a node | Thousands a second for each server core | Servers' µs | Of it, outside the kernel |
|---|--:|---|---|---|
| Leasehold | 1 | 7.0, 9.1, 9.7 | 119, 95, 90 | 37, 33, 32 |
| memcached | 1 | 11.5, 15.1, 14.0 | 87, 66, 71 | 12, 9, 10 |
| A chain of bare sockets | 1 | 14.0, 13.9, 14.2 | 66, 62, 62 | 9, 8, 6 |
| Leasehold | 4 | 8.7, 7.9, 7.9 | 98, 110, 106 | 36, 42, 39 |
| memcached | 4 | 10.1, 9.5, 9.7 | 86, 91, 93 | 14, 15, 16 |

The tail was full while the head was 70% busy. The profile was flat: our copies took 7%, the store 10%, and sessions, the loop and replication 11%. The kernel spent 16% of the tail's time on pages for sends.

## Each change alone

| Change | Rate, %: quiet; busy |
|---|---|
| None | +2 -1 0 +2; 0 -4 -2 |
| A quarter of read calls go to the head | +17 +17 +18 +14; +21 +17 +20 |
| Values from 16 KiB are sent by reference | +6 +3 +6 +5; +16 +19 +13 |
| The same by `sendfile` | +4 +1; +10 +4 +8 |
| A straight path for lookups in the node | +3 +5 0 0; +2 +1 +4 |
| Sends by io_uring | +3 +3 +1 0; +3 -4 0 |
| Multishot receives by io_uring | +2 -7 +1 -2; -7 -3 |
| Gets in place of leases | +1 -1 -1 -3; -5 -6 -1 |
| No hints to the other copy | +6 -2 -3 +2; 0 -2 -2 |
| No ordered index | +3 -4; +4 +2 |
| One clock, not two | +3 +1; 0 +3 |
| Edge-triggered epoll | +2 0 |

Reads at heads, sends by reference, gets and straight read paths together took the ratio from 0.69 to 0.85 when quiet, and from 0.71 to 0.96 when busy.
The trial of sends by reference reads the stamp before the bytes have left, so only checksums guard them. That must be mended before it is used.
Each client's janitor wakes ten times a second. Waking it twice a second cut the readers' CPU by 27%, 28% and 27%.

## One key

Callgrind counted instructions for a value of 1,000 bytes.

| | Leasehold | With straight paths | memcached |
|---|--:|--:|--:|
| A client's get | 9,871 | 4,410 | 941 |
| A client's put | 7,168 | | 854 |
| A node's get | 9,700 | 6,045 | 2,907 |
| A head's put; a tail's | 21,316; 17,094 | | 5,370 |

On 60 quiet nodes, with 32 readers and with 192, all CPU time fell by 3.7% and 6.3% for gets in place of leases, 2.6% and 5.7% for the client's straight path, 0.1% and 1.4% for the node's, and 1.8% and 4.0% for sends by reference.
PGO with LTO saved 1% to 3%. An idle node costs 24 ms a second, of which etcd and its client take 9.

Even with the nodes' whole excess gone, an object would cost about 192 µs beside memcached's 188. So named keys will not pass memcached in CPU time, and only fewer messages or bytes go further.

## Fewer bytes

For 32 answers of a small language model, laid out as verl does, narrowing the integers made rollouts 3.9 times smaller at 36 GB/s. With lz4 after it they were 6.2 times smaller at 5.4 GB/s, or 11.5 if padded.
Objects of a quarter the size cost Leasehold 111 to 115 µs in place of 178 to 193, and memcached 63 to 75 in place of 132. That helps users, and is no lead over memcached.

## Wrong guesses

- A saturated node is warm, so the gap should close. It did not.
- The node's straight path should give most. 38% fewer instructions gave about 1%, since puts are the node's larger cost.
- The first runs piled seconds of work on a few readers, and lost up to 7,581 reads. The first table is from before that was mended. No run had a wrong or failed read.
