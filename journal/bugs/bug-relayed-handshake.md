# Whoever held a port could take a connection over

**Found by** models, by reading; [the handshake's notes](../cluster/handshake.md) admitted it.

**How it showed.** A relay with no secret, at an address that a client was given, passed the handshake to a live node. It then saw every key, value and map, and could change any request.

**Cause.** Only the handshake was proved. What followed was plain.

**Fix.** The caller puts the two ends of its TCP connection, as it sees them, in its proved hello. If the node sees other ends, something lies between them, and its proved welcome says that all the rest is encrypted: ChaCha20-Poly1305 records, with a key for each direction from the whole handshake. Where both ends are on one machine, the text includes its boot id and network namespace, since other machines have those addresses too.

**Tests.** `Relay.*` in `tests/promises/relay_test.cc`, with a relay between a real client and node, and `src/wire/cipher_test.cc`.

**Cost.** Nothing on a direct connection but two system calls at each end of a dial. Through a proxy or NAT, each byte is copied and encrypted, and splicing is off. The hello and the welcome each have a new field.

| Option | Why not |
|---|---|
| Name the member in every dial, and prove a seed's map | A node on its own has no map to name it, and its proxy looks just like a relay |
| Refuse a connection whose ends differ | It breaks proxies, NAT and Kubernetes services |
| Encrypt every connection | Remote clients would pay for every byte, against an attacker who cannot reach a direct connection |

Loops need not know of the cipher. It leaves a record's last byte in the socket until its text is taken, and counts its text's last byte as unsent until the record has left, so `poll` stays right.

Someone who can intercept packets, which takes root or the network, can still read and change a direct connection.
