# The GRPO example paired rewards with other answers

**Found by** a model tester.

**How it showed.** 37 of 60 resumes had a group with the tokens of one sampling and the rewards of another.

**Cause.** Samples and their rewards were two parts. When a prompt was sampled again, the first samples stayed, and the second were scored.

**Fix.** The reward worker puts them as one part.

**Tests.** The case `grpo_example_resumes_with_rewards_of_other_answers`, which now reads both from that part.

**Cost.** Samples pass through two queues.
