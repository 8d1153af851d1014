# Calls ran over their timeout

**Found by** model testers. One saw a `remove` take 2.3 s of 1.5 s, and did not trace it.

**How it showed.** A node that was paused for 4 s, and then refused a remove, made it take 10 s of 6 s. One that went silent just before the deadline added a sixteenth of the `timeout`.

**Causes.** A transfer that breaks is given the `timeout` again, and any first answer that took over 10 ms was taken for a transfer. The last request was given as much silence as a transfer is.

**Fix.** Only a fetch, or a request that is still being sent, earns time. A call that has moved nothing waits at most 0.1 s for its last answer.

**What stays.** The `timeout` is of time without progress, so a batch or a long transfer may take longer. The count of a `reads=k` get has a `timeout` of its own: to cut it short would leave more reads in doubt.

**Tests.** `clients/slow_refusal_earns_a_second_timeout` and `clients/late_silence_runs_over_the_timeout`. That the first is what the recorded runs met is a guess.
