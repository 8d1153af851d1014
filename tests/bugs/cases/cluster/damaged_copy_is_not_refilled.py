"""Both nodes are killed, a kept key is damaged on one, and that one is killed again before the
cluster has heard of it. It must open its segment, never say that the key is missing, and get it
back. Then the same befalls the other, and the first is lost. --control damages nothing.
"""

from tests.bugs import rig

KEY = "{group}: a key of which there is one"

k = rig.Cluster(2, 16, **rig.LEAN)
stored = rig.keep_all(k.c, [f"{{group}}/{n}" for n in range(100)], 100)


def check(when):
    reads = rig.tally(k.client(), stored)
    if reads["right"] < len(stored) or k.view()["lost_partitions"]:
        rig.verdict(True, f"{when}: {reads}; {k.brief()}")


for victim in k.nodes:
    key = f"{KEY} on {victim.host}"
    stored[key] = b"value"
    k.c.put(key, b"value", keep=True)
    for node in k.nodes:
        node.pause()
    for node in k.nodes:
        node.kill()
    if not rig.CONTROL:
        victim.damage(key)
    starts = victim.logged().count("ready for objects")
    victim.start(wait=False, etcd=f"http://{rig.free_address()}")
    if not rig.until(lambda v=victim, n=starts: v.logged().count("ready for objects") > n, 20):
        rig.verdict(True, f"the segment does not open: {victim.tail(1)}")
    victim.kill()
    for node in k.nodes:
        node.start(wait=False)
    for node in k.nodes:
        node.await_ready()
    k.settle()
    check(f"after damage on {victim.host}")
k.nodes[0].lose()
k.nodes[0].start()
k.settle()
check("after the loss")
rig.verdict(False, "every key is right")
