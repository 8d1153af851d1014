"""Two programs are cut off in a remove_prefix and killed: one as it locks the job's prefix, and one
as it removes a part of it. After each, the job is rolled back and the cut ends. Looks for loaded
keys that the late removes take away. --control: their connections break instead.
"""

import threading
import time

from tests.bugs import rig

from ._relayed import RelayedNode

REMOVE, LOCK_PREFIX = 17, 58
node, folder = RelayedNode(), rig.folder()
c = node.client(timeout=30)
values = rig.keep_all(c, [f"job/part/{n}" for n in range(200)], 64)
c.save("job/", folder)


def missing_after(prefix, first_held):
    rig.keep_all(c, [*values], 64)
    cut, healed = threading.Event(), threading.Event()

    def cut_off(data):
        if data[4] == first_held:
            cut.set()
        is_lock = data[4] == LOCK_PREFIX
        if not cut.is_set() or not (is_lock or data[4] == REMOVE):
            return True
        return healed.wait() and not rig.CONTROL and not is_lock

    remover = node.run(f"remove_prefix({prefix!r})", cut_off, timeout=60)
    if not cut.wait(60):
        rig.missed_moment("the removal did not begin")
    time.sleep(2)  # It may go on without its lock.
    remover.kill()
    remover.wait()
    c.load(folder, replace=True)
    healed.set()
    rig.until(lambda: not all(c.contains_many([*values])), 2)
    return rig.tally(c, values)["missing"]


missing = [missing_after("job/", LOCK_PREFIX), missing_after("job/part/", REMOVE)]
rig.verdict(any(missing), f"{missing} of {len(values)} loaded keys are missing")
