# The handshake, the local socket and the read-only segment

## What was wrong

Found by reading, then confirmed against `dfb6289` with a script, two network namespaces and a mock socket.

| Trial | Result |
|---|---|
| Bind the abstract name of a node on another host, on the client's host | The client dialled the mock, and sent it a proof |
| Pass that proof to the node by TCP, with the role changed to peer | Accepted. The mock never had the secret |
| Claim the peer role 500 times, at `--max-connections 4` | All 500 got in |
| Reopen the segment's descriptor through `/proc/self/fd`, and write | It wrote |
| Start with a one-byte secret | It started |

`tests/promises/handshake_test.cc` and `src/segment/segment_test.cc` now hold each of these.

## The proof

It covers the whole transcript and the kind of socket, not a list of chosen fields, so a field that is
added later is covered too. The challenge names the node, since a client must know whom it is talking to
*before* it proves anything: checking the welcome is too late, as the proof has been used by then.

It does not cover the address that was dialled. A node cannot know its own names behind a proxy, NAT or a
Kubernetes service. So whoever binds a stopped seed's port can still relay a first connection to a live
node. Only signing each frame would stop that, and it is the same power as intercepting any TCP connection.

## Whose socket is it?

Binding the proof to the medium is not enough. A relay from one Unix socket to another sees the
descriptors that pass, so the client has to reach the node's socket and no other.

| Check | Fails when |
|---|---|
| `SO_PEERCRED` is the client's user or root | Nodes run as a system user, which is the advice |
| `SO_PEERCRED` is the user that the welcome names | The client is in a user namespace (Apptainer, enroot), where every outside user is 65534 |
| The welcome names the boot id and network namespace. The node holds the name there while it lives, and no proof is of use after that | Virtual machines were cloned from one snapshot, and share both |

The client makes the third check, and the second whenever both are in one user namespace. A remote node now
costs no local system call at all.

## Peers

Peers must get in when clients have used up `--max-connections`, or a crowd would stop replication. But any
holder of the secret can claim the role. They now have an allowance: two links for each of the most threads
that a node may have, for each member of the map, and none on a node that is on its own.

## Sealing the segment

| Design | Outcome |
|---|---|
| `chmod 0400` | The owner can `fchmod` it back through the read-only descriptor, and root ignores it |
| A memfd with `F_SEAL_FUTURE_WRITE` | Not built. Only a memfd takes seals, so it does nothing for `--segment`. The seal also forbids punching holes, so one stopped client would keep a stopped node's 400 GB in RAM |
| A detached read-only mount of the file (`open_tree`) | Built. Reopening fails with `EROFS`, even for root. But `/proc/PID/maps` showed the mapping as `/`, which a test of the client noticed |
| A read-only bind mount of its folder, in a mount namespace that the node keeps | Kept. The same protection, and the path shows as before |

The mount is made by a child with a user namespace of its own, so it needs no privilege. Where that is
forbidden, as by Docker's default seccomp profile, the node logs it and hands out a plain descriptor.
It is a real barrier only for a client that cannot see the file or the node's process, such as one in a container.
For the others it stops accidents.
