# Dialling peers, and being reachable

## A thread for each dial

A node of a 60-node cluster runs with 68 threads. Under a limit of 90 it passed its check at the start, and then aborted as
the cluster formed: each control thread dialled each peer on a new thread, and `std::async` threw.

| Option | Verdict |
|---|---|
| Count dials in the check at the start | No: threads times peers is 8,000 at 256 nodes |
| Catch the exception | No: gRPC may be the one that meets the limit, and it aborts |
| A pool of blocking dials | No: a silent peer holds a thread for 1 to 3 s, and sound peers queue behind it just when a failover needs them |
| Handshakes on each event loop | The loop serves only sockets that it reads itself, and has no timers finer than its tick. That belongs with one RPC layer |
| **One thread that polls every handshake** | Chosen. It drives the client's `rpc::Dial`, so the steps are written once |

Resolving a name blocks, so that still takes a thread: one for each name, shared by all dials to it, and eight at most.

## Nodes that nobody can reach

Debian maps a machine's own name to 127.0.1.1, so `--listen NAME:7400` binds loopback. Three such nodes printed `ready`.
One that joined a sound cluster held up puts for seconds, and left over 1,100 copies missing.

| Option | Verdict |
|---|---|
| Refuse a name that resolves to loopback | It breaks clusters on one machine, and misses firewalls and a wrong `--advertise` |
| The node pings its own address | Loopback passes |
| The node pings its peers | The newcomer above passes |
| A peer pings back before it answers | It holds one of that peer's three threads for such requests for 0.5 s, and pings queue behind it |
| **Ask for a call, and wait for any call** | Chosen. The answer comes at once, and a peer makes one such call at a time |

If no member answers at all, the node registers anyway: it may be the replacement for all of them. It is still not ready
while any other is listed as up.

A restarted node pings itself to prove that it has its address. That counted as a peer's call, so any unreachable node was
ready on its second start. Its own ping now lets it join, as before, but not say `ready`.
