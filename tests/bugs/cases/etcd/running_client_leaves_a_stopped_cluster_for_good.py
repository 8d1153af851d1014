"""A cluster of four machines is stopped, and another borrows one of them, with its address. A
running client moves there, and misses every kept key even once its own cluster is back.
--control: the other cluster takes another address.
"""

from tests.bugs import rig

k = rig.Cluster(4, 32, **rig.LEAN)
client = k.client(timeout=2)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(100)], 200)
rig.until(lambda: client.contains("k0"), 20, "the client's first call")
k.cli("stop").check_returncode()
for node in k.nodes:
    node.process.wait(60)
settings = {"etcd": k.etcd.url, "name": "other", "copies": 1}
rig.init(**settings).wait(60)
rig.Node(
    32, listen=rig.free_address() if rig.CONTROL else k.nodes[0].address, **settings, **rig.LEAN
)
meanwhile = rig.tally(client, expected) + rig.tally(client, expected)
k.nodes[0].settings["listen"] = rig.free_address()
for node in [node.start(wait=False) for node in k.nodes]:
    node.await_ready()
is_back = rig.until(lambda: rig.tally(client, expected)["right"] == len(expected), 20)
rig.verdict(meanwhile["missing"] or not is_back, f"meanwhile: {dict(meanwhile)}; back: {is_back}")
