"""A rollback's puts are held up on their way, and a rollback to another save succeeds meanwhile.
Then the same with a loader that is paused, and a node that restarts before it wakes. Looks for
values of the first in the result. --control kills the first.
"""

import signal
import threading

from tests.bugs import rig

from ._relayed import RelayedNode

node, old, new = RelayedNode(), rig.folder(), rig.folder()
c, keys = node.client(), [f"job/{n}" for n in range(200)]
for folder, value in (old, b"from the first save"), (new, b"from the second save"):
    wanted = dict.fromkeys(keys, value)
    c.put_many(wanted, keep=True)
    c.save("job/", folder)


def overtake(restarts):
    held, released = threading.Event(), threading.Event()

    def hold_up(data):
        if b"from the first save" in data:
            held.set()
        return not held.is_set() or (released.wait() and not rig.CONTROL)

    first = node.run(f"load({old!r}, replace=True)", hold_up)
    if not held.wait(30):
        rig.setup_failed("the first load sent no value")
    if restarts:
        rig.pause(first.pid)
    rig.until(lambda: c.load(new, replace=True), 30, "the second load")
    if restarts:
        node.kill()
        node.start()
    first.send_signal(signal.SIGKILL if rig.CONTROL else signal.SIGCONT)
    released.set()
    first.wait()
    return dict(rig.tally(c, wanted | {"job/~loading": None}))


results = [overtake(False), overtake(True)]
rig.verdict(any(set(each) != {"right"} for each in results), str(results))
