"""A job puts keys of about 1,020 bytes that have the form of a queue's part. After an ordinary
restart, the node is never ready, copies stay missing, and the job cannot be removed. In the control
the keys are 20 bytes shorter.
"""

# marks: open

import contextlib

import leasehold as lh
from tests.bugs import rig

from ._item_keys import only_part
from ._secret import use_a_secret

use_a_secret()
cluster = rig.Cluster(3, 64, **rig.LEAN)
job = cluster.client(secret=cluster.c.create_job("a/", limit=rig.MiB), timeout=2)
queue = "a/" + "q" * (956 if rig.CONTROL else 976)
items = {only_part(queue, str(n)): b"x" for n in range(30)}
rig.say(dict(rig.tally_results(job.put_many(items, keep=True, return_exceptions=True))))
job.close()

node = cluster.nodes[0]
node.stop()
ready = node.start(wait=False).is_ready(20)
whole = bool(cluster.settles(10))
with contextlib.suppress(lh.Unavailable):
    cluster.c.remove_job("a/")
left = list(cluster.c.jobs())
rig.verdict(
    not ready or not whole or left,
    f"ready: {ready}; copies missing: {cluster.view()['copies_missing']}; jobs left: {left}",
)
