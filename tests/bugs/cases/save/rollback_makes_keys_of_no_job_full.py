"""The prefix a/, which takes 3/4 of the node, is rolled back while a client of no job relays one
rollout of 1 MiB at a time. Looks for a put of that which is Full. --control removes a/ and puts it
again without a load.
"""

# marks: open, cores=2

import collections
import threading

import leasehold
from tests.bugs import rig

node, folder = rig.Node(512, **rig.FEW_THREADS), rig.folder()
c, other = node.client(), node.client()
values = dict.fromkeys((f"a/{n}" for n in range(190_000)), b"x" * 2048)
c.put_many(values, keep=True)
c.save("a/", folder)
outcomes, done = collections.Counter(), threading.Event()


def relay():
    data = bytes(rig.MiB)
    while not done.is_set():
        try:
            other.put("b/rollout", data, reads=1)
            other.get("b/rollout")
            outcomes["relayed"] += 1
        except leasehold.Error as error:
            outcomes[type(error).__name__] += 1


(thread := threading.Thread(target=relay)).start()
for _ in range(2):
    if rig.CONTROL:
        c.remove_prefix("a/")
        c.put_many(values, keep=True)
    else:
        c.load(folder, replace=True)
done.set()
thread.join()
rig.allow_only(outcomes, "relayed", "Full")
rig.verdict(outcomes["Full"], str(dict(outcomes)))
