# Pings gave a peer's proof to whoever held a member's port

- **Found by** a model's review of the design, by reading.
- **Showed** as a hello, with a proof in the peer role, sent to any listener at a dead member's address. A local user with no secret could pass on a
  living node's challenge, and so get a peer's connection to that node.
- **Cause:** the membership logic dialled an address, and named no node. Only the links for writes did.
- **Fix:** `Peers::call` takes the member, and the dial names its id and incarnation. The proof covers both, and a process that is alive holds its own port.
- **Test:** `Identity.WhoeverTakesADeadMembersPortIsSentNoProof`.
- **Cost:** a node can no longer learn of a newer map from a restarted peer that its own map does not list, unless that peer calls it. So a request now names its sender whole.
