"""A rollback is cut off as it sends its values, and a rollback to another save succeeds meanwhile.
The node restarts before the first is back. Looks for values of the first in the result.
--control has no restart.
"""

import threading

from tests.bugs import rig

from ._relayed import RelayedNode

node, folders = RelayedNode(), {b"the earlier save": rig.folder(), b"the later save": rig.folder()}
c, (earlier, later) = node.client(), folders.values()
for value, folder in folders.items():
    c.put("job/key", value, keep=True)
    c.save("job/", folder)
cut, healed = threading.Event(), threading.Event()


def cut_off(data):
    if b"the earlier save" in data:
        cut.set()
    return not cut.is_set() or healed.wait()


first = node.run(f"load({earlier!r}, replace=True)", cut_off)
rig.until(cut.is_set, 60, "the first load's put")
rig.until(lambda: c.load(later, replace=True), 60, "the second load")
if not rig.CONTROL:
    node.kill()
    node.start()
healed.set()
first.wait()
got = c.get("job/key")
rig.verdict(got != b"the later save", f"the key holds {got}")
