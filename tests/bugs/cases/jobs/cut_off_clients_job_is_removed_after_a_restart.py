"""A job's only client lives, but is cut off, and its node restarts. Looks for the job's removal as
idle. --control has no cut.
"""

# marks: open

import subprocess

from tests.bugs import rig

rig.needs_root()
node = rig.Node(16, **rig.LEAN)
c = node.client()
source = """import leasehold, signal, sys
c = leasehold.Client(sys.argv[1], secret=sys.argv[2])
c.put("job/key", b"value", keep=True)
print("ready", flush=True)
signal.pause()"""
secret = c.create_job("job/", limit=rig.MiB)
rig.ready(rig.python(source, node.address, secret, stdout=subprocess.PIPE, group=5000))
c.create_job("job/", limit=rig.MiB, idle_ttl=2)
drop = "meta skgid 5000 drop;"
if not rig.CONTROL:
    rig.nft(f"table inet cut {{ chain out {{ type filter hook output priority 0; {drop} }}; }}")
node.stop()
node.start()
gone = rig.until(lambda: not c.jobs(), 40)
rig.verdict(gone, f"jobs left: {list(c.jobs())}")
