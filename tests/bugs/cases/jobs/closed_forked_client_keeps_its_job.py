"""A program forks, and both processes close the job's client. The child lives on.
Looks for the job outliving its idle_ttl. --control lets the child end.
"""

import subprocess

from tests.bugs import rig

SOURCE = """import leasehold, os, signal, sys
c = leasehold.Client(sys.argv[1], secret=sys.argv[2])
c.put("job/key", b"value", keep=True)
if os.fork():
    c.close()
    sys.exit()
c.get("job/key")
c.close()
del c
print("ready", flush=True)
sys.argv[3] == "True" or signal.pause()"""
node = rig.Node(16, **rig.LEAN)
c = node.client()
secret = c.create_job("job/", limit=rig.MiB, idle_ttl=3600)
# The job is in use until the program is ready, however slowly that starts.
with node.client(secret=secret) as early:
    early.put("job/early", b"value")
    c.create_job("job/", limit=rig.MiB, idle_ttl=2)
    rig.ready(rig.python(SOURCE, node.address, secret, rig.CONTROL, stdout=subprocess.PIPE))
gone = rig.until(lambda: not c.jobs(), 25)
rig.verdict(not gone, f"jobs left: {list(c.jobs())}")
