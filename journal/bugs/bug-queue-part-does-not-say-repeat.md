# Tokens were trained on another attempt's reward

**Found by** a model that followed the manual as a new user.

**How it showed.** The manual's example put tokens and their reward as two parts. A sampler died after its put. The next one's tokens were a repeat and did nothing, but they were the ones that were scored. Both puts gave `None`.

**Cause.** The example was wrong, and the client threw away the head's answer.

**Fix.** The put of a part gives whether it stored it. A write keeps its id through a failover, so the new head's log tells a retry from a repeat. If no log reaches back far enough and the part is there, the put raises `Unavailable`, since either answer might be a lie.

That answer cannot mend the example. A second sampler that hears `False` and sends nothing to be scored leaves the item unfinished, since the first died before it did so. So the example puts the tokens and their reward as one part.

The GRPO example did that already. But a run that followed a rank's crash met the names of the first run's groups, and waited for ever. A run now begins by loading its save, or by removing its prefix.

The command line prints `stored` or `repeated`, and exits with 0 for both. Another code would have stopped scripts that repeat puts, as the manual lets them.

**Tests.** `examples/test_grpo.py` crashes each worker at each of its lines, also in the manual's own text. `simulate --parts` checks each answer against the bytes that are delivered. The case `retried_part_is_taken_for_a_repeat` kills a head.

**Cost.** In 1,500 seeds of faults, with logs of as few as 32 writes, 53 puts ended in `Unavailable` that would have succeeded, beside 327,000 repeats.
