"""With --copies 1, a node is killed and restarts on its whole segment after 36 s, well within its
--rejoin-wait of 75 s. --control: it restarts after 5 s.
"""

import time

from tests.bugs import rig

k = rig.Cluster(2, 64, copies="1")
expected = {f"k{i}": rig.value(f"k{i}") for i in range(2000)}
k.c.put_many(expected, keep=True)
k.nodes[1].kill()
time.sleep(5 if rig.CONTROL else 36)
k.nodes[1].start()
k.settle()
rig.say(k.brief())
counts = rig.tally(k.c, expected)
rig.verdict(
    counts.get("right") != len(expected),
    f"{counts.get('missing', 0)} of {len(expected)} kept keys lost: {counts}",
)
