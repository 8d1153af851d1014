# Tests and promises that changed with the fixes of removals and holders

A model that wrote none of these changes judged them by reading. It made the one repair itself, and nobody else has judged that.

## Tests since a0ece568

The asyncio cases on leases that lent their reads were being rewritten, and were not judged.

| Change | Verdict |
|---|---|
| `cluster/merge_without_room_stops_every_save` is no longer open, leaves out keys of the stuck partition, and saved with a `timeout` of 40 s | **Was weaker:** the old limit was 10 s. **Repaired**, and passed 30 of 30 runs on a busy machine. Six timed saves took under 0.2 s. The keys that it leaves out have an open case of their own, so the bug is only partly fixed. It is stricter in loading the save |
| The recorder's `recover_empty` expects a loss where both lost machines are holders, and not only where the chain stays short | Rightly replaced: by P7, losses add up during a repair. It excuses more partitions, but each has lost two holders, and the count must still be exact. Like the old rule it believes the map, so a map that lists a false holder would pass. [The author's proof](../testing/runs-after-cuts-and-merges.md) was not repeated |
| `operator/thread_limit_hangs_a_running_node` is `open, racing` | **Weaker, with reason:** a hang no longer fails CI. [The bug](../bugs/bug-thread-limit-hangs-start.md) was never wholly fixed, and is a known issue again. A node that exits still fails the case, and the part that is fixed has a case of its own |
| `cluster/merge_that_fills_a_table_cannot_be_removed` has lots of 7,000 keys, for 4,700 | Harder, and still open. No case holds the gain at 4,700 |
| `etcd/overruled_half_brings_an_idle_ttl_back` reads the jobs' records, in place of waiting 45 s for a removal | As strict on the cause. Stricter on the other half's jobs and on false losses |
| `test_what_changed_throughout_is_stored_whole_and_only_once` waits at one step | Rightly changed: 22cea203's manual says that a thread stores that base after `publish` returns. The bound is the same |
| `ARemovalHoldsUpOnlySavesThatItWouldEmpty` refuses a load of the prefix | Rightly replaced: it required the bug |
| `ALookupPassesAGrantThatItMayHaveLost...` became `ALookupPassesTheLeaseThatItNamesAndNoOther` | Rightly replaced, and stricter: the old guess could pass another reader |
| `AMapThatIsOverruledCounts...` has a partition in its fixture | As strict: it expects the same, and a loss needs something to lose |
| Two cases of closed forks in `jobs/` hold the job until their program is ready | As strict: only the set-up changed |
| `cluster/restarted_stand_in_costs_...`, `etcd/job_of_an_overruled_half_...`, and the cases that only lost their marks | Stricter |
| `continuity_test`, `damage_test`, `snapshot_handler_test` and the recorder's `Observer` | As strict: names and helpers changed |

## Promises since 22cea203

A weaker promise is no fix, so each that is weaker is an open bug in the [known issues](../../README.md#known-issues).

| Added | Verdict |
|---|---|
| service: no other reader holds an object's last reads for the whole call | **Weaker.** Such a get had the object after 1 s, and now fails in a whole cluster. That is the cost of the stronger `reads`. It was not listed, and now is |
| A part's name may be freed by the *restart* of every copy in sync as a `ttl` ends it | **Weaker.** Only a loss was excepted. It was not listed, and now is. That it takes every copy, and not the head alone, is stronger |
| `reads`: a lease has counted "if its release gave true" | It states the old exception for an outage that outlasts `timeout`. **Weaker** where a release gives up after 0.1 s, which was listed |
| In `python.md`, a lease could lend its read and then raise `LeaseInvalid` | It broke P1, and has been removed. The call that now fails in its place is listed |
| In `python.md`, reads with `release=False` do not count | It only states the rule. 22cea203 counted "verified, released" reads, and its code spent such a lease without a read |
| Jobs' limits are 90% of the memory divided by `--copies` | It only states what 22cea203's `jobs.md` said |
| A load assumes that nobody takes new leases on what it must evict | Stronger: 22cea203 assumed that nobody takes the room in any way |
| The assumptions of `redelivered` | They bound a new promise. 22cea203 let any failover, restart or move set it, so nothing that it promised is lost |
| A reader's word arrives before its lease ends, `idle_ttl` heeds requests, and a folder's save is kept in more cases | Stronger |

## Later changes

Another model, which wrote none of them, judged these by reading.

| Change | Verdict |
|---|---|
| `python/call_that_uses_no_read_ends_another_tasks_lease` allows the other call to fail | Stricter: it adds a get, and requires the lease's bytes |
| `python/get_waits_for_a_lease_whose_task_it_holds_up` is shorter, and open | Weaker, and listed as a known issue. One check that still held was dropped, and is restored as `python/get_under_gather_passes_a_lease_that_was_read` |
| `python/second_get_waits_for_a_lease_that_it_holds_up` is deleted | Rightly: it tested only the lending |
| `test_a_debugger_misses_no_event_and_changes_no_count` collects garbage first | As strict. It had failed once, when a finalizer ran inside the trace |
| `jobs/one_jobs_saves_shut_out_all_others` sends one more field | As strict |
