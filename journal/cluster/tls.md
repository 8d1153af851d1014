# TLS 1.3 with a pre-shared key

**The problem.** Relayed connections had a record layer of our own, with no forward secrecy and no change of keys. An operator could not have direct connections encrypted at all.

| Option | Verdict |
|---|---|
| TLS from the first byte | The node learns of a relay only from the hello, and every client would need a setting |
| A lazy handshake inside the channel, after the welcome | A send would wait for a read, which no loop polls for. The welcome, with its return address, would stay plain |
| **The hello in the clear, then TLS in the gate, then the welcome** | Chosen. The key is an HMAC of both nonces and the hello, so a job's secret works too. It adds two round trips |
| OpenSSL on the socket itself | A system call for each record of 16 KiB, and text that it has buffered is hidden from `poll` |
| The kernel's TLS | It needs a module, so there would be two paths |

Only the chosen one was built. OpenSSL reads and writes our buffers, up to four records to a system call. A receive peeks, and then drops what was used.

With a pre-shared key, OpenSSL's client by default also accepts a server that ignores the key and offers any certificate. `TlsHandshake.TakesNoCertificateInPlaceOfTheKey` checks that ours does not.
Handshakes take OpenSSL's global locks, so a fork or an exit waits for those in progress.

## Cost

One Python client and one node with one control thread, over loopback, on three cores of an AMD EPYC **that other tests were using**. Every value was compared.
Each figure is the median of five interleaved rounds' medians, in µs, with their range.

| | Plain | `--require-tls` |
|---|--:|--:|
| Put of 4 KiB | 29 (29 to 34) | 35 (22 to 41) |
| Get of 4 KiB | 29 (28 to 33) | 35 (21 to 41) |
| Put of 27 KB | 24 (18 to 37) | 50 (47 to 69) |
| Get of 27 KB | 24 (18 to 37) | 49 (47 to 66) |
| Put of 4 MiB | 1,060 (784 to 1,328) | 3,612 (3,395 to 5,551) |
| Get of 4 MiB | 987 (759 to 1,053) | 3,656 (3,584 to 5,028) |
| A new client and its first call | 769 (692 to 912) | 6,534 (6,000 to 7,312) |

In a second run, beside a compiler, a new client cost the node 3.4 ms of processor time with TLS and 0.5 ms without. So it is off by default.

A plain connection runs the same code as before once it is open: one test of a pointer for each send and receive. That was not timed against the earlier commit.
Nor were the old record layer, or a large cluster with TLS.

## A restart under many clients

Three nodes and 300 Python clients in one process shared three busy cores. Each client put and read 20 KB twice a second, and all nodes were killed and started at once. There was one run of each, and no wrong answer.

| | Plain | `--require-tls` |
|---|--:|--:|
| Slowest put and get | 4.2 s | 19.9 s |
| Calls that gave up after 10 s | 0 | 558 |

In a profile of a node that only greeted clients, libcrypto had 58% of the time. That host's `openssl.cnf` prefers P-384, for which `openssl speed` gave 1,071 exchanges a second, against 32,641 for X25519.
So the costs of a connection on this page are probably higher than with OpenSSL's default, X25519. That was not run. The code names no group, since that would override the host's policy.
