# An interrupted rank's process waits for the others

**Found by** a model tester. It is open, and 22cea203 has it too.

**How it shows.** A rank of a gloo group gets Ctrl-C in a `take`, before another has come. The call raises at once, but the process stays until the other rank comes or ends, or the group times out. No item is lost.

**Cause.** Its vote is an exchange that gloo has begun, and the process waits for that at exit.

**Tried.** Not waiting in `_ranks.py` does not help: a program with no Leasehold, and one unanswered `all_reduce`, does not exit either. Gloo also aborts a process if an exchange ends while Python does.
What is left is to abort the group, which is the program's, or to end the process without its other exit handlers.

**Test.** `training/interrupted_rank_cannot_exit`.
