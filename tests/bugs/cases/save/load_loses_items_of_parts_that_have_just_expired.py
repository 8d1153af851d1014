"""A job's items of parts share a deadline, and are saved. They run out, which leaves the prefix
empty, and the save is loaded at once, without `replace`. Looks for a load that succeeds with items
missing. --control loads 4 s later.
"""

# marks: open

import time

from tests.bugs import rig

COUNT = 20000
c, folder = rig.Node(256).client(), rig.folder()
queue, deadline = c.queue("job/q"), time.monotonic() + 15
for n in range(COUNT):
    queue.put(b"tokens", item=f"{n}", part="tokens", parts=2, ttl=deadline - time.monotonic())
c.save("job/", folder)
if time.monotonic() > deadline - 8:
    rig.missed_moment("the puts were slow")
time.sleep(deadline + (4 if rig.CONTROL else 0.1) - time.monotonic())
loaded = c.load(folder)
time.sleep(2)
stats = queue.stats()
figure = f"{stats['unfinished']} of {COUNT} are back, {stats['repeated']} were shut out; {loaded}"
rig.verdict(stats["unfinished"] < COUNT, figure)
