# Keys that pass for a queue's

Nodes, clients and saves know an item, a part and a reservation by the form of its key, and a key's form also decides whether it has one copy. `"job/trained/" + key` is the valid key of an item in the queue `job/trained/job/rollouts`, so [such values were lost](../bugs/users-keys-passed-for-a-queues.md). The options below were weighed by reading the code, and only the last was built.

| Option | Why not |
|---|---|
| A check of the whole key, as placed keys have | Stored items have none, so the old form must stay valid, and must still be refused in a plain put. A seal's key is computed from its item's name, so each name would have two seals, two receipts and two sets of tickets to look for |
| Send each put's kind, and go by that | It would have to travel through chains, repair and the format of saves. The number of copies follows from the key's hash, so keys that contain a one-copy item's would still have one copy |
| Escape such keys in the client | `get` and `remove` of a real item's key must reach the item, so every read would need two lookups. No escape keeps the prefix, for jobs and listings, and also hides a single partition's tag |
| Give takers an alias of the key | Listings would disagree with `batch.keys`, and every call that takes a key would have to translate it |
| **Refuse them in a plain put** | Chosen. No stored format changes, and nothing is acknowledged and then lost |

The rule is in `src/wire/reserved_keys.cc`, and uses the parsers that nodes use, so it refuses exactly what they would mistake. A key that only contains a two-copy item's key is stored like any other.

Values that 0.4.0 has stored under such keys stay where they are, and can be read and removed. A load still takes them for items.
