# TransferQueue reads and clears hung once the controller had died

**Found by** a model tester.

**How it showed.** With TransferQueue 0.2's timeout at 3 s, `get_data` and `clear_samples` had not ended after 30 s.

**Cause.** The sockets to the ledger had no timeout.

**Fix.** They follow `TQ_CONTROLLER_SEND_RECV_TIMEOUT` on every version, and raise `Unavailable`. The backend's own `timeout` would be too short: a `get_meta` keeps a sound controller busy for seconds.

**Test.** `test_a_call_with_no_answer_fails_and_takes_no_effect_after_a_later_one` in `python/tests/transfer_queue_cases.py`.

**Cost.** On 0.1.11, a controller that is busy for over 200 s now needs that variable raised.
