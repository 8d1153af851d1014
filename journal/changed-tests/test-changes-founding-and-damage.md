# Tests that changed with `init` and with damage as a crash

A model that wrote neither judged them, by reading each change.

| Test | Verdict |
|---|---|
| Set-ups that now run `init`; `Safety`'s extra step; `Merge`'s spares; `returning_holder_has_no_room_for_kept_keys` | As strict. Their verdicts are the same |
| `new_client_of_a_rival_cluster_misses_kept_keys`, `rival_cluster_with_objects_keeps_the_real_one_out`, and the tests of displacement in `recovery_test.cc` | As strict or stricter: no rival may form, where one had to make way |
| `NoEtcd.AClientFollowsANewClusterOnlyOnce...`, deleted | Weaker, and it hid a regression. The rule is back, with `running_client_leaves_a_stopped_cluster_for_good` |
| Two tests in which a client follows a new cluster | Stricter: they also require the one error |
| `writes_of_a_machine_lost_with_etcd_are_not_counted` | Weaker: with every overwrite refused, it read no key. Now none may miss uncounted |
| `versions_fall_after_rebuild` | Weaker, as the promise is. No design can meet the old one |
| `long_dead_node_puts_its_old_map_back`, and its unit test | Stricter on answers. Weaker on service, since they need `forget`, which has an upgrade step |
| `slurm_script_waits_for_ever_for_a_killed_node` | Weaker: an unreported death before the first heartbeat now takes 5 minutes. `test_deploy.py` covers that path. No real `srun` has confirmed the stand-in's line |
| The simulator's `forget_lost_partner` | Sound. `Client::admin` also turns to other nodes after `Unavailable`, and the limits and draws are the same. It assumes that the operator gives the address of a node that has a map |
| Joins under `--etcd-losses` | Stricter |
| `Recovery.*` and `Damage.*`, from refused to noticed; `DamagedState.*`; `Mending.WiderDamage...`; `Repairs.ARecordBeyondMending...` | As strict. The damage is the same, and must be noticed or change nothing |
| `SegmentFile.DamageIsNamed...` | As strict on answers. A key with one flipped bit is now dropped by a start, where the refused segment kept it |
| `Dust.AQuestion...`, `key_damaged_in_several_bits_stalls_repair` | Stricter |
| `flipped_link_crashes_the_node` | Weaker: it read the key, where it had removed it. Now it does both |
| `backpressure_counts_as_refused` | Stricter for the put that waits. It lets a refused put count twice, once at each copy |

## What else was tried, on real processes

No wrong answer came of: six `init`s at once; `init` with logins, from a node's file, beside running members, or waiting through 30 s with no etcd; an emptied etcd with two candidates;
members that all changed address; a cluster grown from one machine; or 16 kinds of call at a new cluster.

Ten kinds of damage were done to the slots, records and state of running and stopped nodes, in 30 rounds. One gave misses: slots copied over others, since each still matched its seal.
Lookups and scans now check an entry against the index. That adds a hash and a probe for each entry of a scan, which was not timed. A seal that covers the slot's number
would also end what [is left](../../docs/reference/segment.md#the-seal), and needs a new format.
