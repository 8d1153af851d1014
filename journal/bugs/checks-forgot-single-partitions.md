# `ready`, `stop` and jobs' shares forgot single partitions

**Found by** three testers, which were models.

| How it showed | Cause | Fix | Case in `one_copy/` |
|---|---|---|---|
| The next reboot after `ready` lost values | `ready` and `copies_missing` ignored the merge that brings a node its removals | Both count it | `next_reboot_after_ready_*` |
| `stop` lost a paused node's values | It trusted `fewest_copies` | A silent member with such values refuses it too | `stop_loses_a_paused_*` |
| A job within its limit was evicted after a restart or a join | Its share followed the ordinary partitions, but placed values lie where they were put | The share of a job with such values falls only as they go | `returning_node_evicts_*`, `restart_evicts_*`, `join_evicts_*`, `left_out_node_evicts_*` |
| A drain evicted unread values beside empty nodes | Receivers were chosen by their number of partitions | Only the members with most room receive. That is only part of a fix: see below | `drain_evicts_only_copies_*` |
| A damaged value missed | With no entry left, the node reported no damage in single partitions | It goes by their saved terms | `damaged_last_*` |
| Both sides of a cut served one key | The editor alone counted as half of the cluster, while the other two vouched for each other | Two members must adopt the map before a stand-in takes writes | `lone_editor_*` |
| Reads waited out their timeout | Only an edit ended `Member::expected`, and etcd was down | The client ends it after 2.5 s | `reads_wait_out_*` |

**Still open.** A drain that begins just after the puts can still evict some values, in about half of a tester's 12 runs. `drain_just_after_puts_*` is the case as it was found, and `drain_evicts_only_copies_*` lets the cluster settle first. The likely cause, which was not confirmed, is that the editor still has the full node's earlier word that it has room. A guess that nodes reported their room too late in their life was wrong: the change made no difference, and was undone.

**Cost.** After a change of members, such a job may hold more than its limit until its values are read, removed or replaced.
