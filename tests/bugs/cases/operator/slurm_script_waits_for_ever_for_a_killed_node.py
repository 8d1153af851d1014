"""If one node is killed before it is ready (the kernel's OOM killer, or a machine's failure),
deploy/slurm.sh waits until the job's time limit.

srun and scontrol are stand-ins, as in tests/cli/test_deploy.py: like `srun --no-kill
--kill-on-bad-exit=0 --wait=0`, it reports a task that is killed, and runs until all have ended. The
three machines are 127.0.0.1 to .3. --control kills nothing.
"""

import os
import signal
from pathlib import Path

from tests.bugs import rig

tools = {
    "scontrol": "#!/bin/sh\necho 127.0.0.1; echo 127.0.0.2; echo 127.0.0.3\n",
    "srun": f"""#!/bin/bash
while [[ $1 == -* ]]; do shift; done
trap 'kill $(jobs -p); wait' TERM
for i in 1 2 3; do
  SLURMD_NODENAME=127.0.0.$i "${{@/#0.0.0.0:/127.0.0.$i:}}" --threads 1 &
  if ((i == 3 && {int(not rig.CONTROL)})); then
    kill -KILL $! && echo "srun: error: 127.0.0.3: task 2: Killed" >&2
  fi
done
wait
""",
}
for name, text in tools.items():
    Path(f"/dev/shm/{name}").write_text(text)
    os.chmod(f"/dev/shm/{name}", 0o755)
job = rig.spawn(
    os.path.abspath("deploy/slurm.sh"),
    f"{16}MiB",
    "leasehold",
    "put",
    "k",
    "--value=v",
    cwd="/dev/shm",
    start_new_session=True,
    env={
        **os.environ,
        "PATH": f"/dev/shm:{os.path.dirname(rig.BINARY)}:{os.environ['PATH']}",
        "SLURM_JOB_ID": "1",
        "SLURM_JOB_NODELIST": "x",
        "SLURMD_NODENAME": "localhost",
        "SLURM_CPUS_ON_NODE": "2",
        "CACHE_PORT": rig.free_address().split(":")[1],
        "TMPDIR": "/dev/shm",
    },
)
rig.until(lambda: job.poll() is not None, 40)
code = job.poll()
if code is None:
    os.killpg(job.pid, signal.SIGKILL)
if rig.CONTROL and code != 0:
    rig.setup_failed(f"the job gave {code}")
rig.verdict(
    code is None,
    "the script still waits after 40 s" if code is None else f"the script exited with {code}",
)
