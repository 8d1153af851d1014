"""The batch script gets Slurm's warning of the time limit (`sbatch --signal=B:TERM@300`), while its
command saves the job. Looks for a script that ends the cluster at once, and neither waits for the
command nor exits as it does. srun and scontrol are stand-ins. --control sends no signal.
"""

import os
from pathlib import Path

from tests.bugs import rig

TOOLS = {
    "scontrol": "#!/bin/sh\necho 127.0.0.1; echo 127.0.0.2\n",
    "srun": """#!/bin/bash
while [[ $1 == -* ]]; do shift; done
trap 'kill $(jobs -p); wait' TERM
for i in 1 2; do SLURMD_NODENAME=127.0.0.$i "${@/#0.0.0.0:/127.0.0.$i:}" --threads 1 & done
wait
""",
    "train": """#!/bin/bash
trap 'touch warned' TERM
leasehold put job/k --value=v --keep && touch begun
sleep 5
leasehold save job/ checkpoint --timeout 2s
touch ended
""",
}
own = Path(rig.folder())
for name, text in TOOLS.items():
    (own / name).write_text(text)
    (own / name).chmod(0o755)
env = {"PATH": f"{own}:{os.path.dirname(rig.BINARY)}:{os.environ['PATH']}", "TMPDIR": str(own)}
env |= {"SLURM_JOB_ID": "1", "SLURM_JOB_NODELIST": "x", "SLURMD_NODENAME": "localhost"}
env |= {"SLURM_CPUS_ON_NODE": "2"}
job = rig.spawn(os.path.abspath("deploy/slurm.sh"), "16MiB", "train", cwd=own, env=env)
rig.until((own / "begun").exists, 60, "the command's start")
rig.CONTROL or job.terminate()
code = job.wait(60)
rig.until((own / "ended").exists, 20)
saved, warned = (own / "checkpoint/leasehold.save").exists(), (own / "warned").exists()
rig.verdict(not saved, f"exit {code}; the command was warned: {warned}, and could save: {saved}")
