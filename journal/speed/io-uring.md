# io_uring against epoll

## The problem

[Twice](relay-speed.md#not-tried) we had set io_uring aside on paper: a batch is already one system call each way. That says nothing of many clients
with one small get each, where a turn of the node's loop has many sockets to serve.

## Options

`a0bf0a7` has two switches in `src/wire/loop.cc`, which `bench/trials.py` changes every 100 ms [within one run](sending.md#comparing-within-one-run).

- **Sends.** A turn's sends of under 128 KiB go in one submission, if there are two or more. Larger ones still go by `splice`.
- **Multishot.** Each socket has a standing receive into 64 provided buffers of 256 KiB. The loop waits in the ring, and polls it without a system call.
  It goes on receiving from a congested connection, so it lacks a bound that a finished version would have to pay for.

These are changes in the closed loop's rate by loopback TCP, on 8 cores of an EPYC VM with Linux 7.3. Other work shared those cores. Each figure is
one run, with a standard error of about 1% for `relay` and 1.2% to 2.2% for gets. No object was lost or wrong.

| Workload | epoll, thousands a second | Sends | Multishot | Both |
|---|--:|--:|--:|--:|
| `relay`, 6 writers and 7 readers | 114; 122 | -1.5%; +0.5%; -1.6% | -7.2% | -7.8% |
| The same, with 4 buffers | | | -2.9% | |
| `relay` without stations | 169; 108 | -1.7%; +0.3%; -1.6% | -7.6% | -9.2% |
| The same, with 4 buffers | | | -3.7% | |
| 4 KiB gets from 200 clients | 170; 135 | +0.8%; +0.9%; **+5.9%** | -5.1%; -1.3% | +1.4%; +6.0% |
| The same without stations | 150; 169 | **+8.2%; +6.7%; +10.4%** | -3.2%; -2.6% | +4.3%; +4.8% |
| The same, with the node on 2 cores and the clients on 6 others | 43; 44 | -0.5%; +3.6% | +1.0%; +5.5% | -0.6%; +6.3% |

The machine was at its busiest for the last row.

With gets, a submission held 11 sends with stations and 27 without. In `relay` it held 2 to 3, and there was one for every 40 to 110 objects.
Multishot lost less with fewer buffers, probably because the kernel takes them in turn, while epoll's loop receives into one that stays in the cache.

## The choice

**epoll stays.** Multishot loses on the main job, and sending together does nothing for it.

Sending together does win 7% to 10% for single gets from a crowd, without stations. Most of that went when the clients had cores of their own, as
they have on other hosts. So it probably comes from the node not being preempted by each client that it wakes, and not from fewer system calls. It
would also be a second way to send, since container runtimes often block io_uring. It is worth another run with a real card and a node that is busy
with small gets.

## Not tried

- Zero-copy sends and receives, which need a real card.
- A kernel thread that polls the submissions, and registered files.
