# The recipe failed in three ways on a real Slurm

**Found by** a model tester, who ran Debian's Slurm 22.05 in namespaces. Until then the recipe had met only stand-ins.

| How it showed | Cause | Fix |
|---|---|---|
| The documented `--signal=B:TERM` killed the trainer before it could save | The script passed the signal to `srun`, which answers SIGTERM by killing its tasks | If the command is `srun`, the script has `scancel` signal the job's other steps |
| `--signal=USR1` ended every node, with its objects | Slurm sends it to every step | The nodes are started with `HUP`, `USR1` and `USR2` ignored |
| A job on unequal machines never started | The nodes' step asked each for the first one's number of processors | It asks for `--whole` machines |

A command that only wraps `srun` gets the signal itself, and must pass it on. `--signal=TERM` without `B:` still stops the nodes, since Slurm ends a step in just that way.

**Test.** The last three in `tests/cli/test_deploy.py`, with stand-ins. The tester's scripts pass on the real Slurm, which CI does not install.
