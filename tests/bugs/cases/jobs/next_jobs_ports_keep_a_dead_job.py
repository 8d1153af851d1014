"""A job's 200 clients are killed, and the node restarts. The next job starts 200 clients on that
host. Looks for the dead job outliving its idle_ttl. --control has no restart.
"""

import subprocess

from tests.bugs import rig

SOURCE = """import leasehold, signal, sys
all = [leasehold.Client(sys.argv[1], secret=sys.argv[2]) for _ in range(50)]
for c in all:
    c.put(sys.argv[3] + "key", b"value", keep=True)
print("ready", flush=True)
signal.pause()"""
node = rig.Node(64, **rig.LEAN)
c = node.client()


def start(job):
    secret = c.create_job(job, limit=rig.MiB, idle_ttl=5)
    workers = [
        rig.python(SOURCE, node.address, secret, job, stdout=subprocess.PIPE) for _ in "1234"
    ]
    for each in workers:
        rig.ready(each)
    return workers


for each in start("old/"):
    each.kill()
    each.wait()
if not rig.CONTROL:
    node.stop()
    node.start()
start("new/")
gone = rig.until(lambda: "old/" not in c.jobs(), 60)
rig.verdict(not gone, f"jobs left: {c.jobs()}")
