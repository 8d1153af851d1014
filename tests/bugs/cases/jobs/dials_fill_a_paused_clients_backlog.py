"""A job's only client stays paused after its node restarts. Looks for connections that pile up at
its port, which stops answering once its queue is full. --control leaves the node alone.
"""

import subprocess
from pathlib import Path

from tests.bugs import rig

SOURCE = """import leasehold, signal, sys
c = leasehold.Client(sys.argv[1], secret=sys.argv[2])
c.put("job/key", b"value", keep=True)
print("ready", flush=True)
signal.pause()"""
LISTENING = "0A"


def queued():
    tables = [each.read_text().splitlines()[1:] for each in Path("/proc/net").glob("tcp*")]
    sockets = [line.split() for table in tables for line in table]
    return max(int(each[4].split(":")[1], 16) for each in sockets if each[3] == LISTENING)


node = rig.Node(16, **rig.LEAN)
c = node.client()
secret = c.create_job("job/", limit=rig.MiB, idle_ttl=2)
client = rig.python(SOURCE, node.address, secret, stdout=subprocess.PIPE)
rig.ready(client)
rig.pause(client.pid)
if not rig.CONTROL:
    node.stop()
    node.start()
piles_up = rig.until(lambda: queued() > 1, 40)
rig.verdict(piles_up or not c.jobs(), f"{queued()} are queued; jobs left: {[*c.jobs()]}")
