# Slurm's warning ended the cluster under its command

**Found** by a model tester. After `--signal=B:TERM@300` the command got no signal, and its save failed.

**Cause.** The script trapped only its exit.

**Fix.** It passes signals on and waits for the command. It also asks for `--no-kill`, without which Slurm's manual says that any machine's failure
ends the job. That option has not run on a real Slurm.

**Tests.** `tests/bugs/cases/operator/slurm_script_ends_the_cluster_under_its_command.py`.
