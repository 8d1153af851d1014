"""A load's put of a `reads=1` value is stored, but its answer is lost. A trainer reads the value,
and the node takes more writes than its log holds. Looks for a second read once the load has gone
on. --control has no other writes.
"""

import threading

from tests.bugs import rig

from ._relayed import RelayedNode

node, folder, key = RelayedNode(), rig.folder(), "job/{group}/rollout"
c = node.client()
c.put(key, b"the saved value", reads=1)
c.save("job/", folder)
c.remove_prefix("job/")
sent, cut, healed = threading.Event(), threading.Event(), threading.Event()


def cut_after_the_put(data):
    if sent.is_set():
        return healed.wait()
    if b"the saved value" in data:
        sent.set()
    return True


def lose_one_answer(_data):
    if not sent.is_set() or cut.is_set():
        return True
    cut.set()
    return False


node.proxy.on_reply = lose_one_answer
loader = node.run(f"load({folder!r})", cut_after_the_put)
rig.until(cut.is_set, 60, "the load's put")
rig.until(lambda: c.get(key), 20, "the first read")
for _ in range(0 if rig.CONTROL else 100):
    c.put_many({f"other/{{group}}/{number}": b"x" for number in range(500)})
healed.set()
code = loader.wait()
again = c.get(key)
rig.verdict(again or (rig.CONTROL and code), f"the load gave {code}, and a second get {again}")
