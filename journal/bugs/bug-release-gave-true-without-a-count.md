# A release gave true without a count, or false without a reason

**Found by** a model tester.

**How it showed.** Another client's release of a token gave true and counted nothing, as did a token that its own client had forgotten. A second thread left a lease's `with` while the count was on its way. A release of an expired lease gave false after 0.1 s of an outage, which looked the same as too late. A dropped lease that came too late said nothing.

**Cause.** A token did not say that a count was due. Only the thread that added a count waited for it, and Python had no `outcome`.

**Fix.** The token of a `reads` object has one more byte, and gives false wherever its lease is unknown. Every thread waits for the answer. Python has `Lease.outcome`. A dropped lease whose read did not count writes a line to standard error, since it has no caller to tell.

**Tests.** In `reads/`: `release_by_another_client_gives_true_and_counts_nothing`, `release_of_a_forgotten_late_token_gives_true`, `second_thread_hears_of_a_count_before_its_answer` and `dropped_late_lease_leaves_no_sign`.

**Tried and undone.** Giving each release of an expired lease its whole `timeout` made a loop of 200 wait for over half an hour of an outage (`reads/restart_in_turn_forgets_reads_told_to_stand_ins`). So those still give false after 0.1 s, with the outcome "unconfirmed" (`reads/release_of_an_expired_lease_gives_up_early`).
