"""A put that nothing makes room for makes small puts to its shard time out, though they fit.

On a lone node with the default table, kept objects of one group take 7,900 of its shard's 8,160
places. A put of 8 MiB waits there, beside 10 MiB that are kept of 16. A put of one byte should go
on. --control has no waiting put.
"""

import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(16, **rig.FEW_THREADS)
client = node.client()
client.put("kept", bytes(10 * MiB), keep=True)
if rig.fill(client, (f"{{run}}/{number}" for number in range(7900)), b"x", keep=True):
    rig.setup_failed("the objects did not fit")
if not rig.CONTROL:
    large = ("{run}/large", bytes(8 * MiB))
    threading.Thread(target=node.client().put, args=large, kwargs={"wait": 60}, daemon=True).start()
time.sleep(0.5)
try:
    client.put("{run}/small", b"x")
except lh.Error as error:
    rig.verdict(True, f"a put of one byte was {type(error).__name__}: {error}")
rig.verdict(False, "a put of one byte was stored")
