# A holder's batch spends one timeout on each held key

**Found by** a model tester, with no fault.

**How it shows.** A client that holds `reads=1` objects gets 40 others, of which another reader holds 20. With a `timeout` of 0.5 s, the call took 9.4 s.

**Cause, by reading.** `fail_if_out_of_order` fails only the lowest key, after three quarters of the timeout. The free keys that the batch gave up are then granted again, which counts as progress and starts the timeout again.

**Not yet tried.** To count no key as progress that the call has had before.

**Test.** `reads/holders_batch_takes_a_timeout_for_each_key`, expected to fail.
