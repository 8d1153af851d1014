# A TransferQueue clear that had timed out erased a later put

**Found by** a model tester.

**How it showed.** On TransferQueue 0.2, a clear of a field timed out under `wait_for`. The worker's next put of that field returned, and the clear then removed it, in 12 of 12 rounds.

**Cause.** TransferQueue 0.2 finishes its clears before it lets them be cancelled, and the backend's own clears did not. The request stayed queued on its closed socket, and the controller served the newer socket first.

**Fix.** A cancelled clear waits for the controller's answer, which also protects the puts of other workers. A tag can still be cancelled, and any call can time out. So each call also lists the calls that its client still awaits, and the ledger drops one that a later call has left out.

**Test.** `test_a_cancelled_clear_has_taken_effect_when_it_ends` and `test_a_call_with_no_answer_fails_and_takes_no_effect_after_a_later_one`, in `python/tests/transfer_queue_cases.py`.

**Cost.** Cancelling a clear takes as long as the controller stays busy. The controller keeps a few hundred bytes for each client that it has served.
