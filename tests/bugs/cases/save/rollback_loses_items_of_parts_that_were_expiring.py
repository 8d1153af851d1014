"""A job's items of parts have a `ttl` of 6 to 12 s left when it is saved. The job stops, and is
rolled back 8 s later, as they are running out. Each `ttl` should then run anew. Looks for a load
that succeeds with items missing at once. --control rolls back before any has run out.
"""

# marks: open

import time

from tests.bugs import rig

COUNT = 6000
c, folder = rig.Node(256).client(), rig.folder()
queue, began = c.queue("job/q"), time.monotonic()
for n in range(COUNT):
    queue.put(b"tokens", item=f"{n}", part="tokens", parts=2, ttl=7 + 6 * n / COUNT)
if c.save("job/", folder)["objects"] != COUNT or time.monotonic() > began + 3:
    rig.missed_moment("the puts were slow")
time.sleep(0 if rig.CONTROL else began + 9 - time.monotonic())
loaded = c.load(folder, replace=True)
for n in range(COUNT):
    queue.put(b"reward", item=f"{n}", part="reward", parts=2)
ready = queue.stats()["ready"]
rig.verdict(ready < COUNT, f"{ready} of {COUNT} could be finished, after {loaded}")
