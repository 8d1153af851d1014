# A crowd of clients connecting

## The problem

In the 60-node runs, some of 3,000 clients that started together got "cannot connect: no answer" for
their whole 10 s, though no listen queue overflowed. The suspect was the node's one gate thread.

The test program forked 3,000 clients, let them go at once, and had each call `contains_many` on 8 keys
for each node. On 8 idle cores of a shared 32-core VM, nothing failed. The failure needed the node to be
short of CPU, as it had been in those runs. With one node on one core beside 8 busy loops, and the
clients on the other 7, **all 3,000 failed**, after more than 30,000 connections.

That is congestion collapse. A client gave up a handshake after 500 ms, and began another at the back
of the queue. Once the queue was longer than that, the node greeted only clients that had left.

## What was tried

Time until the slowest of the 3,000 had its answers, with the starved node. Each row adds to the last.

| Change | Shared memory | TCP |
|---|--:|--:|
| None (`9552bd5`) | All fail at 10 s | All fail at 10 s |
| Keep an unfinished dial for the next attempt | 5.7 s | 2.6 s |
| Sleep longer while waiting | 7.1 and 7.7 s | 3.1 s, twice |
| Four threads greet | 2.8 and 2.9 s | 1.1 and 1.2 s |
| Use again the connection that fetched the map (`27ac3df`) | 1.4 s | 0.7 s |

- **Keeping the dial is the fix.** More patience would also have done it, but the 500 ms is what lets a
  read move to another copy when a node is silent. A kept dial is dropped when its socket closes, after
  1.5 s without a TCP connection, or after 8 s of silence.
- **Four threads** help only by getting four shares of a busy core. On idle cores they took 1.6 s to
  1.3 s by shared memory, and changed nothing by TCP.
- **The seed was dialled twice**, once for the map and once as a member, and it is the node that every
  client dials first. A count of 6,000 connections for 3,000 clients showed it.
- **Longer sleeps** did nothing for the starved node, whose clients had cores of their own. See below.

## Dialling a batch's nodes at once

The handshake became a state machine, so that one `poll` serves all of a batch's dials. A thread for
each dial was not tried: that is 180,000 threads at 60 nodes. One client's first batch to 60 local
nodes went from 45 ms to 13 to 21 ms by shared memory, and from 22 ms to 10 ms by TCP. Across a network
it should save 59 handshakes' round trips, which was not measured.

I expected this to help a crowd too. At first it hurt. With 16 nodes and 3,000 clients on the same 8
cores, the slowest took 8.2 s against 7.7 s, and under a profiler 2,770 failed. Clients had 74% of the
CPU, and `poll` alone 36%: each woke every 20 ms to look at 16 sockets. Sleeps now grow with the silence,
up to 160 ms, which gave 5.3 s. The old client took 5.8 s in that same run, so these times are noisy, and
where CPU is the limit the order of the dials makes little difference: 500 clients of 60 nodes took 2.5 s
either way. The price of the longer sleeps is that a cancelled call can take 160 ms to notice.

3,000 clients of 60 nodes were not run again.
