# The etcd client: JSON gateway or gRPC

The first client (last at `dfb6289`) spoke to etcd's JSON gateway through cpp-httplib, to spare the build
gRPC. Users then met five faults, and three of them came from the gateway itself: it is a gRPC client
*inside* etcd, which is off when 3.4 starts from a config file, dials etcd with the server's own certificate,
and refuses a client certificate with a common name once passwords are on. Its errors were told apart by
English text.

## Both, side by side

One etcd 3.4.23 and idle nodes, on a busy shared machine. CPU is from `schedstat`, over 8 s, one run each.

| | Gateway | grpc++ 1.51 |
|---|---|---|
| etcd's CPU for 30 nodes | 0.50 cores | 0.20 cores |
| A node's CPU | 0.020 cores | 0.025 cores |
| A node's heap, and its threads | 6.6 MiB, 29 | 7.7 MiB, 67 (gRPC keeps one idle for each core, up to 32) |
| `leasehold --version`, median of 40 | 17 ms | 27 ms |
| Shared libraries | 32 | 67 |
| The command and the libraries that a wheel carries, gzipped | 5.4 MB | 10.4 MB |
| Compiling the client and its stubs | not measured | 38 core-seconds |
| etcd from a config file, or a server certificate without `clientAuth` | Never joins | Works |

gRPC stayed. It removes those faults where the gateway could only have named them, and etcd's load is the
one cost here that grows with the cluster. Only the command links it: the Python module and the C++ client
do not, so it cannot clash with `grpcio` in a Ray process. `etcd.proto` lists the few fields that nodes use,
since etcd's own files pull in gogoproto and Google's API annotations.

The slower start was later [removed](../speed/one-node.md#the-commands-start) by linking gRPC from its archives.

## What gRPC did not fix

- **TLS errors are no better.** A rejected certificate is `UNAVAILABLE: Socket closed`, like an etcd that is
  starting. Until etcd has answered once, a node now follows each such failure with a handshake of its own
  through OpenSSL, and reads the verdict and the alert as numbers. The first guess for an `https://` URL of a
  plain etcd was "wrong version number"; etcd in fact closes without a byte, so the probe then tries HTTP.
- **A full etcd** before 3.4.20 and 3.5.7 refuses a transaction that only reads. With 3.4.16, all three nodes
  lost etcd. Raising the lowest version in the docs would have helped nobody who has one. On
  `RESOURCE_EXHAUSTED` a poll is now made of plain ranges at the first one's revision, and all three keep it.
  It is not the usual way, since it takes four to six round trips. CI's etcd is too new to reach this path, so
  `AgentTest.NodesGoOnReadingAFullEtcd` was also run against 3.4.16.
- **Long leases.** With `--election-timeout=5000` etcd grants 8 s for the 2 s asked, and puts resumed 9.2 s after
  a kill. A warning would leave it so. Safety never rested on the lease, so anyone may end one early: a node that
  was granted too much asks how long is left of each lease that it reads, and revokes those that have gone 2 s
  without renewal. Puts now resume after 3.5 s. With etcd's defaults none of this runs.

## Costs met on the way

- One connection now carries all calls to a member. After a cut TCP retries it ever more rarely, so it is
  replaced when a call fails after 1 s with no answer. It is not replaced at each failure: on a congested link
  polls time out while keep-alives still get through, and a new connection takes three round trips.
- ThreadSanitizer cannot see the locks of Debian's gRPC, and made over 1,100 reports in one test. `race:`
  suppressions made that test take two minutes and fail, since each report is symbolised before it is dropped.
  `called_from_lib:` costs nothing, but must name each library.
