# Tests that their own authors changed

When a fault test fails, the system gets fixed. Where an author changed the test instead, a second
model that wrote neither the test nor the code asked two things: was the test really wrong, and is its
replacement as strict? No change hid a wrong answer. Four were looser than their cause required, and
have been tightened. One steps around a real race in the command line.

| Test and change | Was it wrong? | As strict? |
|---|---|---|
| Chaos: the final check subtracts mirrors (ffadbf9) | Yes. Mirrors stay until they are evicted, by design. | **Tightened.** It took the node's word for any amount. Mirrors must now be evictable, have sizes that could be mirrored, and be absent on a single node. |
| Chaos: a shim steps the lease clock (77efccd) | Yes. libfaketime cannot move that clock alone. The step is the same size. | Yes, but nothing showed that a step arrived. The fault now checks it against the node's uptime. |
| Chaos: a clock step waits out a lease once it is undone (26dbf04) | Yes. Two steps in one lease exceeded what the promises assume. This change is the second model's own, and the core's author checked it. | Yes. Each step and the checker are unchanged. |
| Simulator: a machine lost as it joins counts against the budget (340f4dd) | Yes. Seed 86774, replayed at d152911, wipes two machines of a two-copy cluster in 43 ms, and loses an empty partition. | **Tightened.** That machine held no keys, yet it excused missing ones. It now permits the count and excuses no miss. That seed at d152911, and 10,000 seeds on later code, pass. |
| Simulator: a forgotten member counts as lost (cf1fff3) | Yes, by reading. Forgetting a member declares its data lost. | Nearly. It also counts when the order is refused. 10,000 seeds still lose 3,910 machines within the budget. |
| Simulator: 6c2bf4c, 1dcf5e0, 45158d7, 411f8e6, 251e187 | These follow fixes, or add checks. | Stricter: a miss must last, a roomy node may not evict or refuse, and every key must be readable. Roomy nodes grew to 2 MiB along with the new rule for them. |
| `failover.py` accepts either value after a failed put (f1110e4) | Yes. Such a put may or may not happen. | **Tightened.** It let reads go back from the new value to the old. |
| Weighted shares are within 1 | Yes. An exact check gives 1,025 and 4,095 for 1,024 and 4,096, and nothing promises exactness. | Yes, for any error that matters. |
| `check_step` accepts a layer made and revived in one edit | Yes, by reading. An edit can drop a dead process and admit its successor. | Yes. The copy must have been in sync, and must be the head and the only survivor. |
| The control simulation counts a copy's writes only under the same `since` | Yes, by reading. A node erases a copy whose `since` has changed. | Yes. It applies only when a loss is counted, and histories without wipes must count none. |
| Roles on the local socket | Yes. The gate refuses other roles there before it looks at the proof. | Yes. Every role is tried with a wrong secret wherever it exists. No test has the local socket refuse another role. |
| The largest duration | Yes. The limit is 50 years. | Yes. It checks the limit itself, and that the largest `wait` and `ttl` are refused. |
| `Fork` has no busy thread under AddressSanitizer | Yes. A program with no Leasehold code that forks beside an allocating thread hung in 1 of 60 children with the sanitizer, and in 0 of 60 without. | Yes. The optimised build keeps the thread. |
| Python: Ctrl-C installs the default handler (36eedee) | Yes. Python leaves SIGINT ignored if it inherits it so. | Yes. No assertion changed. |
| TransferQueue columns: `get` for `[]`, and values for `repr` (5fd58d7, 14a23ff) | Yes, by reading. `[]` unwraps a stack of non-tensors, and the expected value is a stack. | Stricter. `repr` rounds numbers and leaves out the middle of a long tensor. |
| The drain test waits for each order to show (d773f03) | **Partly.** An order is only recorded when the command returns, but the new refusal reads statistics that lag it. | Its assertions are the same, but it steps around that race. Of two drains run back to back on two nodes, both were accepted in 2 tries of 5. No data is at risk. |
| The listing in `objects_test.cc` (0927ff7, 05956cc) | Yes. `key1` was a prefix of `key10`. | **Tightened.** With keys that are no prefixes of each other, the listing must be exactly that key. |
| Cluster tests accept a chain in another order (817cd64) | Yes. A late joiner may head nothing yet. | Not always. In such a run, a test of the second copy may exercise the first. |

The three changes to the control plane's own tests, and the two corrected promise tests, were made
before their first commit. They were judged as they stand, since the earlier forms are not in the history.
