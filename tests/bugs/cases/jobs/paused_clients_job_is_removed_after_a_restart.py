"""A job's only client is paused, and its node restarts. Looks for the job's removal as idle.
--control leaves the node alone.
"""

import subprocess

from tests.bugs import rig

node = rig.Node(16, **rig.LEAN)
c = node.client()
source = """import leasehold, signal, sys
c = leasehold.Client(sys.argv[1], secret=sys.argv[2])
c.put("job/key", b"value", keep=True)
print("ready", flush=True)
signal.pause()"""
secret = c.create_job("job/", limit=rig.MiB)
client = rig.python(source, node.address, secret, stdout=subprocess.PIPE)
rig.ready(client)
c.create_job("job/", limit=rig.MiB, idle_ttl=2)
rig.pause(client.pid)
if not rig.CONTROL:
    node.stop()
    node.start()
gone = rig.until(lambda: not c.jobs(), 25)
rig.verdict(gone, f"jobs left: {list(c.jobs())}")
