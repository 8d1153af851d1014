"""A lone node loses its segment while a load is taking its lock, so nothing that the load stores is
lost. Looks for a load that fails. --control keeps the segment.
"""

import threading

from tests.bugs import rig

from ._relayed import RelayedNode

LOCK_PREFIX = 58
node, folder = RelayedNode(), rig.folder()
node.client().put("job/key", b"saved", keep=True)
node.client().save("job/", folder)
held, restarted = threading.Event(), threading.Event()


def hold_the_lock(data):
    if data[4:5] == bytes([LOCK_PREFIX]):
        held.set()
    return not held.is_set() or restarted.wait()


loader = node.run(f"load({folder!r}, replace=True)", hold_the_lock, timeout=60)
rig.until(held.is_set, 60, "the lock's request")
node.kill() if rig.CONTROL else node.lose()
node.start()
restarted.set()
code, got = loader.wait(), node.client().get("job/key")
rig.verdict(code != 0 or got != b"saved", f"the load gave {code}, and the key holds {got}")
