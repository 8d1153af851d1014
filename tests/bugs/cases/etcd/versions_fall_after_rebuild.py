"""A cluster has a few failovers, and is then founded anew at the same addresses. A client that ran
throughout gets lower versions, and is told nothing. --control: the old cluster starts again.
"""

import leasehold
from tests.bugs import rig

k = rig.Cluster(3, 32, **rig.LEAN)
for node in k.nodes:
    node.kill()
    node.start()
items = dict.fromkeys((f"k{i}" for i in range(200)), b"x")
before = k.c.put_many(items)
for node in k.nodes:
    node.kill() if rig.CONTROL else node.lose()
k.etcd.empty()
rig.init(etcd=k.etcd.url).wait(60)
for node in [node.start(wait=False) for node in k.nodes]:
    node.await_ready()
told = False
try:
    after = k.c.put_many(items)
except leasehold.Unavailable as error:
    told, after = "a new cluster has taken" in str(error), k.c.put_many(items)
fell = sum(new <= last for new, last in zip(after, before, strict=True))
rig.verdict(
    (fell or told) if rig.CONTROL else not told,
    f"{fell} of {len(items)} versions did not rise; the client was told of a new cluster: {told}",
)
