# The Slurm script waited for ever for a node that was killed before it was ready

**Found by** a model tester of the operator's tools, with stand-ins for `srun`.

**Cause.** The script saw only a node's own error message, or the end of every task.

**Fix.** Each task prints a heartbeat until the cluster has started. The script fails once a machine has had none for about 20 s.

**Attempt that failed.** A message from the task's shell when its node ends. That shell may be killed too, or its machine lost.

**Test.** `test_a_slurm_job_ends_if_a_machine_never_runs_its_node`.

**Cost.** A job fails if one machine begins its task over 20 s after the rest.
