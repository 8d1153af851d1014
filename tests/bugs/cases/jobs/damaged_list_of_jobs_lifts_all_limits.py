"""A lone node's list of jobs is damaged while it is down. Looks for puts beyond the job's limit
before an operator has run `recover`, and for objects that are gone after it. --control damages
nothing.
"""

import subprocess

import leasehold
from tests.bugs import rig

node = rig.Node(16, **rig.LEAN)
c = node.client(timeout=2)
c.create_job("job/", limit=rig.MiB)
c.create_job("a job that only the list names/", limit=rig.MiB)
c.put("job/kept", b"value", keep=True)
node.stop()
if not rig.CONTROL:
    node.damage("a job that only the list names/")
node.start().stop()
node.start()
try:
    c.put("job/large", bytes(2 * rig.MiB), keep=True)
    rig.verdict(True, "a put of twice the job's limit is stored")
except leasehold.Error as error:
    refusal = repr(error)
subprocess.run([rig.BINARY, "recover", "--address", node.address], check=True)
c.create_job("job/", limit=rig.MiB)
rig.verdict(c.get("job/kept") != b"value", refusal)
