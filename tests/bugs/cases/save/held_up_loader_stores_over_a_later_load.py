"""A rollback's puts are held up on their way, and a rollback to another save succeeds meanwhile.
Looks for values of the first in the result. --control drops what was held up.
"""

import subprocess
import threading

from tests.bugs import rig

node, old, new = rig.Node(64, **rig.LEAN), rig.folder(), rig.folder()
c, keys = node.client(), [f"job/{n}" for n in range(200)]
for folder, value in (old, b"from the first save"), (new, b"from the second save"):
    wanted = dict.fromkeys(keys, value)
    c.put_many(wanted, keep=True)
    c.save("job/", folder)

proxy, held, released = rig.Proxy(node.address), threading.Event(), threading.Event()


def hold_up(data):
    if b"from the first save" in data:
        held.set()
    return not held.is_set() or (released.wait() and not rig.CONTROL)


proxy.on_request = hold_up
command = [rig.BINARY, "load", old, "--replace", "--address", proxy.address]
first = rig.spawn(*command, stderr=subprocess.PIPE, text=True)
if not held.wait(30):
    rig.setup_failed("the first load sent no value")
rig.until(lambda: c.load(new, replace=True), 30, "the second load")
if rig.CONTROL:
    first.kill()
released.set()
said = first.communicate()[1].strip()
after = rig.tally(c, wanted | {"job/~loading": None})
rig.verdict(after["right"] <= len(wanted), f"{dict(after)}; the first said: {said}")
