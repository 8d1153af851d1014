"""A program forks, and the parent exits. The child has yet to use the client that it inherited when
the node restarts, and its job is removed as idle. In the control, the child has made a call.
"""

import subprocess
import time

from tests.bugs import rig

PROGRAM = """
import leasehold, os, sys, time
c = leasehold.Client(sys.argv[1], secret=sys.argv[2])
c.put("job/key", b"value", keep=True)
if os.fork():
    sys.exit()
if sys.argv[3] == "True":
    c.contains("job/key")
print("ready child", flush=True)
time.sleep(600)
"""

node = rig.Node(64, **rig.LEAN)
c = node.client()
secret = c.create_job("job/", limit=rig.MiB)
parent = rig.python(PROGRAM, node.address, secret, rig.CONTROL, stdout=subprocess.PIPE)
rig.ready(parent)
parent.wait()
c.create_job("job/", limit=rig.MiB, idle_ttl=1)

node.kill()
node.start()
c.create_job("witness/", limit=rig.MiB, idle_ttl=11)  # It goes after any grace has ended.
rig.until(lambda: "witness/" not in c.jobs(), 60, "the removal of an idle job")
time.sleep(3)
rig.verdict(c.get("job/key") != b"value", f"jobs left: {list(c.jobs())}")
