"""A client meets a hiccup of 50 ms, and then removes its prefix while another client saves it.
Looks for a save of what is left half-way. --control has no hiccup.
"""

import threading

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 64, **rig.LEAN)
saver, c = cluster.c, cluster.client(transport="tcp")
sample = [*rig.keep_all(c, [f"job/{n}" for n in range(60_000)], 64)][:100]
for _ in range(50):
    c.get_many(sample)
for node in [] if rig.CONTROL else cluster.nodes:  # As when the client's link is congested.
    node.pause()
threading.Timer(0.05, lambda: [node.resume() for node in cluster.nodes]).start()
c.get_many(sample)

remover = threading.Thread(target=c.remove_prefix, args=["job/"])
remover.start()
while all(map(saver.contains, sample)) and remover.is_alive():
    pass
try:
    saved = saver.save("job/", rig.folder())["objects"]
except (leasehold.Unavailable, leasehold.InvalidArgument):
    saved = 0
remover.join()
rig.verdict(0 < saved < 60_000, f"{saved} of 60,000 keys were saved")
