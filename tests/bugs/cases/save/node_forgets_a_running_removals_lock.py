"""A node remembers as many loads as it can. While a `remove_prefix` is held up, another of that
prefix finishes, and one more load makes the node forget the first one's lock. Looks for a removal
that fails. --control has no earlier loads.
"""

import threading

from tests.bugs import rig

from ._relayed import RelayedNode

node, folder = RelayedNode(), rig.folder()
c = node.client()
c.create_job("job/", limit=8 * rig.MiB)
c.put("job/loaded/key", b"x", keep=True)
c.save("job/loaded/", folder)
for _ in range(0 if rig.CONTROL else 128):
    c.load(folder, replace=True)
c.put("job/removed/key", b"x", keep=True)
held, released = threading.Event(), threading.Event()


def hold_the_remove(data):
    if b"job/removed/key" in data:
        held.set()
    return not held.is_set() or released.wait()


remover = node.run("remove_prefix('job/removed/')", hold_the_remove, timeout=20)
rig.until(held.is_set, 60, "the remove")
c.remove_prefix("job/removed/")
for _ in range(2):
    c.load(folder, replace=True)
released.set()
rig.verdict(remover.wait() != 0, f"the removal exited with {remover.returncode}")
