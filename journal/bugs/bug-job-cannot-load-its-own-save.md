# A job could not load its own save

**Found by** a model tester.

**How it showed.** A job whose replay buffer filled its limit was refused as `Full` by its own cluster. One that was exactly full lacked 64 bytes. A prefix of over 1,016 bytes needed `replace`.

**Cause.** Copies evict apart, so the heads have more keys than fit with every copy. The load's own key needed room and a name.

**Fix.** An evictable key needs room only on its head. Those that lack room elsewhere are stored first, and the other nodes then evict their copies. The load's key gives way to the last objects, and its lock needs no key.

A model tester broke the first fix in three ways. The key was put twice, which took room for two, after the removal. A load was refused if only the key lacked a slot. And seals, which a node never refuses, had to fit. The cases are `rollbacks_mark_erases_a_small_prefix_of_a_full_job`, `rollback_is_refused_for_its_own_mark` and the two `full_job_of_parts_...`.

**Tests.** The cases `job_with_a_replay_buffer_cannot_load_its_own_save` and `loads_own_key_does_not_fit_beside_a_full_save`, `test_evictable_keys_that_fit_only_with_fewer_copies_all_come_back` and `test_the_longest_prefix_loads_without_replace`.

**Cost.** After such a load, some evictable keys have one copy.

## Queues in a full job

A model tester found two more.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| A rollback removed the job, and was then `Full` for one put | A seal may overdraw a share. It came with its last part, which had overtaken an earlier put of its batch | Parts come just before their seal, and the last is sent alone if that seal overdraws | `rollback_of_a_full_job_with_parts_erases_and_is_full` |
| An empty job refused its own save | Items were dealt out evenly, which left the last room on one node | If that does not fit, each item tries the partition that it was saved from | `full_job_with_a_queue_cannot_load_its_own_save` |
