"""A job finishes an item of parts, and puts a key that has the form of that item's seal. Its
removal then does not end, and no other job is removed for being idle. The control's key names
another item.
"""

# marks: open

import contextlib

import leasehold as lh
from tests.bugs import rig

from ._item_keys import seal
from ._secret import use_a_secret

use_a_secret()
node = rig.Node(64, **rig.LEAN)
operator = node.client()
with node.client(secret=operator.create_job("a/", limit=rig.MiB)) as job:
    queue = job.queue("a/q")
    queue.put(b"x", item="item", part="p", parts=1)
    queue.take(wait=5).done()
    with contextlib.suppress(lh.InvalidArgument):
        job.put(seal("a/q", "other" if rig.CONTROL else "item", step=5), b"x", keep=True)

operator.create_job("idle/", limit=rig.MiB, idle_ttl=2)
with contextlib.suppress(lh.Unavailable):
    operator.remove_job("a/")
gone = rig.until(lambda: not operator.jobs(), 30)
rig.verdict(not gone, f"jobs left: {list(operator.jobs())}; {node.tail(1)}")
