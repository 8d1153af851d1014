"""A job's only client is killed while its node is down, and a server that never speaks first gets
its port. Looks for the dead job outliving its idle_ttl. --control starts no server.
"""

# marks: open

import socket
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
listeners = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
(address,) = (line.split()[3] for line in listeners if f"pid={client.pid}," in line)
node.kill()
client.kill()
client.wait()
if not rig.CONTROL:
    server = socket.create_server(("127.0.0.1", int(address.rpartition(":")[2])))
node.start()
gone = rig.until(lambda: not c.jobs(), 60 if rig.CONTROL else 35)
rig.verdict(not gone, f"jobs left: {list(c.jobs())}")
