# Items made of parts

The samples of one prompt finish on different samplers. A trial job passed them all through one collator, which stored each five times,
could deadlock under a limit, and made a duplicate when a worker died between its put and its done.

| Option | Verdict |
|---|---|
| The last writer joins the parts into one item | It stores every byte twice, and nobody does it if that writer dies |
| Parts stay on their writers' nodes, and one node lists them | Puts would stay local. But a done would span partitions, and parts that were never listed would need a collector |
| Each part has its own lease and count | Every handover and merge would have to keep them equal |
| **One partition, and an empty item as the seal** | Chosen. Leases, counts and receipts are unchanged, and a new head can tell each next step from what is stored |

Only the last was built. It costs two more writes for each item, one more round trip for each `done`, and a receipt's slot for 10 minutes.
Its puts wait for a failover, since a part has no standby. Its bytes a second have not been measured.

- A part's step and count are in its key, so the key alone cannot stop a repeat. The head turns a repeat into a conditional put of the key that is stored, and the chain's own rules then say when that may be answered.
- The seal's key has no step. Otherwise a merge could bring back a second seal, and the receipt could not be found by name.
- Sealing only on the node's tick would let a take miss a put that had returned. So the last part's answer waits for the seal.
- Ranks first take only `at_least`, then vote, then take the rest. An item that keeps failing does not come alone there, since no vote could then pass.
