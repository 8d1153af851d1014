# Changed tests of b07090d0 and c622bcdb

A tester who wrote neither commit judged them by reading, and ran the control in the last row.

| Test or checker | Change | As strict? | Verdict |
|---|---|---|---|
| `test_a_function_that_returns_its_late_get_misses` | `get_into` and `tensors.get` inside a function now expect `LeaseInvalid`, not a miss | Yes | Sound. The function may have changed such a value, and the outcome is still exact |
| `CountsTest`, the existing tests | New types, a time for `take_overdue`, and leases marked as dropped | Yes | Sound. New tests fix the back-off, and cover a lease that was not dropped |
| `ReadCounts.AClaimCountsNothingIfTheNodeStallsOrIsCutOffUnderIt` | No longer says that a claim which lapses in a 2 s stall counts nothing | No | **Only partly sound.** The new test covers releases that come within 0.3 s of the stall or of each other. The old one also protected those that come later, as they do from a client that has dropped its connection. On real nodes such values are now evicted unread: `reads/release_to_a_paused_node_counts_as_a_crash` |
| Chaos checker and session | A get is excused by `read_unconfirmed`, not by having been slow. That reason with no fault is a failure | Stricter | Sound. It does not ask that the get waited its 10 s, and any fault excuses it, even a harmless one |
| Chaos checker's own tests | `unconfirmed` for `timed_out`, and "own read is not seen" gains a harmless fault | Yes | Sound. Without that fault, the new rule would fail both twins |
| Recorder, K15 | A slow get or `with` is no longer excused. An unconfirmed get is recorded as "ok", and left out of the k | Stricter for successes, laxer for the new error | **Needs one rule.** Nothing asks an unconfirmed get for a cause, so one that failed at once with no fault would pass, also where no call may fail. Before, only a wait of 10 s excused a get |
| Simulator, `could_not_tell` deleted | The client's error is believed, and is taken as an answer | The same | **Needs one rule.** The witness required an unanswered attempt and 10 s, or a head that had forgotten. It could now require the same of `kReadUnconfirmed`. The probes `sim.count_was_forgotten` and `sim.count_was_never_answered` went too, so nothing shows that runs reach this path |
| Simulator, a key twice in a batch | The repeat no longer excuses a second read | Stricter | Sound |
| Simulator, a repeated count that is too late after a loss of data | Newly excuses one used read | No | Sound, and narrow: the first attempt may have counted on the lost node. The commit's message does not mention it |
| `reads/get_returns_though_its_count_never_arrives` | Only its mark went | No | **Its control now fails,** since it does not take the error's `value`. The case would also pass if the error had no value. No Python, command or promise test asserts `read_unconfirmed`, its `value` or exit code 9 |

The tester was a model. Its four objections were then taken up in `ba065246` and `da307635`.
