"""A job keeps 60% of its limit, and is saved. Its trainer is killed while it holds leases, and the
job is rolled back at once. All settings are the defaults. Looks for a load that removes the job and
then fails for room. --control lets the trainer release first.
"""

# marks: open

import subprocess

import leasehold
from tests.bugs import rig

TRAINER = """
import sys, time, leasehold
c = leasehold.Client(sys.argv[1])
leases = c.lease_many([f"job/{n}" for n in range(600)])
if sys.argv[2] == "True":
    c.release_many(leases)
    time.sleep(0.5)
print("ready", flush=True)
time.sleep(600)
"""

node, folder = rig.Node(256), rig.folder()
c = node.client()
c.create_job("job/", limit=1000 * 64 * rig.KiB)
values = rig.keep_all(c, [f"job/{n}" for n in range(600)], 64 * rig.KiB)
c.save("job/", folder)
trainer = rig.python(TRAINER, node.address, rig.CONTROL, stdout=subprocess.PIPE)
rig.ready(trainer)
trainer.kill()
trainer.wait()
try:
    outcome = c.load(folder, replace=True)
except leasehold.Error as error:
    outcome = repr(error)
after = rig.tally(c, values)
rig.verdict(after["right"] < len(values), f"{dict(after)} after {outcome}")
