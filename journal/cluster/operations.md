# The command line, monitoring and CI

Figures are from a shared 32-core VM at a load of 25 to 50, so wall times are rough. Where a count of
instructions or processor seconds was to be had, that decided.

## `get` streams; `put` cannot

`get` had three candidates: the client's `get`, a `view`, or ranged reads under one lease. The first
holds the whole object in memory, and so does a view of a remote one. A view also hands bytes to the
output before the check that vouches for them. Ranged reads need a 4 MiB buffer for any size and verify
each part first, so that is what it does. The other two were not built.

Two things followed.

- A blocked pipe can outlast a lease, so a thread renews it. If the lease is lost anyway, `get` leases
  again and carries on only if the version is the same. Otherwise it exits with 7, having written a
  true prefix.
- The client's `get` would release, and so use up one of the object's `reads`, before the bytes were
  written. A full disk would then lose the only copy. The command releases after the write, and abandons
  the lease if that failed. This needed ranges that cover an object to count as one whole read.

2 GiB, one node on the same host, files in tmpfs, median of three:

| Command | Seconds | Beside |
|---|---|---|
| `put` a file, shared memory / TCP | 0.88 / 1.69 | `cat` to /dev/null 0.50 |
| `put` from a pipe | 5.07 (best 2.74) | `cat \| cat` 1.19 |
| `get` to /dev/null, shared memory / TCP | 0.13 / 1.51 | |
| `get` to a pipe | 0.83 | `cat \| cat` 1.19 |
| `get` to a file | 1.59 | `cp` 1.74 |

A put must state its size first, so a pipe is read to its end into a mapping that grows by `mremap`.
Most of that time is the kernel zeroing fresh pages. With huge pages, four alternate runs took 7.0, 2.9,
2.2 and 3.7 s; without, 3.3, 3.1, 3.4 and 3.3 s. That is no clear win. They stay on for the better
best case. The cure would be a put of unknown size in the protocol, which only this command wants.

## The worst gap was a small get

I expected it among the large inputs. But a 4 KiB `get` took 13.6 ms, and so did `--version`, beside
0.8 ms for `/bin/true`. My guess was OpenSSL's start-up. callgrind said that 46% of the instructions
went to declaring `bench`'s options, which parses every workload file, and 37% to the dynamic loader.

`bench` is now declared only when the first argument names no other command. A get went from 40.7 to
22.8 million instructions, and its best time in 400 runs from 11.8 to 9.0 ms. What is left is mostly
loading 30 shared libraries, of which Debian ships several in no static form.

## `up` cleans up without being asked

A signal handler cannot clean up after SIGKILL. Nodes and etcd get `PR_SET_PDEATHSIG`, and nodes use
unnamed segments, so the kernel ends those. etcd's folder needs somebody to delete it: a process in a
session of its own waits on a pipe that `up` and its children hold open, and deletes the folder at end
of file. So it cannot race a dying etcd, and killing the process group does not reach it.

etcd has to be told its ports. Finding a free one and closing it leaves a gap in which a parallel test
can take it. `up` keeps the socket bound and not listening, with `SO_REUSEADDR`, which lets etcd bind
the same port.

Three nodes are ready in 1.3 s, and 60 in 3.9 s.

## Unknown variables

An unknown key in a file is an error. The same rule for `LEASEHOLD_*` would stop every node in a
Kubernetes namespace with a service called leasehold, which injects `LEASEHOLD_PORT` and others. But
ignoring `LEASEHOLD_LEASE_TL` would run a node with the wrong TTL. So a name within two letters of a
setting is an error, and any other is logged. Short names get one letter, since `PORT` is two from `HOST`.

## CI time is header time

Each source file parses the standard library, fmt and often a JSON library, and clang-tidy runs every
check over all of that. Processor seconds, with the tree as it was at about a third of its size:

| Step | File by file | Each target as one unit |
|---|---|---|
| clang-tidy, 58 files | 357 | 108 |
| ASan build of five tests, `-Og` | 193 | 102 |
| The same at `-O0` | 236 | |

`-O0` was my guess for the cheapest build. It compiled more slowly, and its tests took 74 s against 26 s.

One unit fails when two files share a private name, which is legal C++ and happened within the hour.
Falling back to a whole build file by file then cost more than never trying (1,060 s with the tests), so
both scripts now split only the target that clashed. Checks that look at the main file alone, such as
unused using-declarations, are lost. The optimised build stays file by file, for quick rebuilds.

pip's build was meant to come from ccache, and missed every time (530 s). The commands differed in one
word: pip chose `g++` and CMake chose `c++`. With `CXX` exported, installing the package and the test
tools takes 135 s.

The aim of 15 minutes on two cores is missed. Cold, at a load of 70 to 110, which inflates them, the
stages of `make test` took these processor seconds:

| Set-up and optimised build | C++ tests | Python | Chaos | Packaging | ASan | TSan | Fuzzing | Linters |
|---|---|---|---|---|---|---|---|---|
| 797 | 661 | 110 | 76 | 185 | 736 | 857 | 221 | 801 |

The linters' figure includes a partial rebuild. The sum suggests
40 to 45 minutes on two cores; no whole run was made on two. Most of it is compiling, so precompiled
headers are the next thing to try, then leaving `bench` out of the sanitized `leasehold`.

## The exact rules in 0.4.0

`copies_missing` counts copies on a peer that leaves a node's writes unanswered, until 1 s after that ends, or its pings for 2 s. `leasehold stat` counts those of each member that does not answer. `puts_refused` counts a put that waits only if its wait ends in a refusal.
