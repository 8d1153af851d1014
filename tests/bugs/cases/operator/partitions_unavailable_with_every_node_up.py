"""`partitions_unavailable` ("old keys on no node that is up") is in the thousands while every
member is up and every key reads. The critical alert LeaseholdPartitionsUnavailable takes its
maximum over the nodes, and advises `forget`.

(a) One more node is started with a wrong port for etcd, so it has no map. (b) Every node is
stopped in turn, and all are started.
--control gives the right port, and stops them all at once.
"""

import time
import urllib.request

from tests.bugs import rig


def exported(nodes):
    def of(node):
        text = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{node.settings['metrics']}/metrics")
            .read()
            .decode()
        )
        return next(
            (
                int(float(line.split()[1]))
                for line in text.splitlines()
                if line.startswith("leasehold_cluster_partitions_unavailable ")
            ),
            0,
        )

    return max(map(of, nodes))


cluster = rig.Cluster(
    4, 128, repair_rate="2MiB", each=lambda i: {"metrics": rig.free_address()}, **rig.LEAN
)
etcd, nodes, began = cluster.etcd, cluster.nodes, time.time()
extra = rig.Node(
    128,
    wait=False,
    host="h4",
    etcd=etcd.url if rig.CONTROL else f"http://{rig.free_address()}",
    metrics=rig.free_address(),
    **rig.LEAN,
)
rig.until(lambda: exported([extra]) >= 0, 60, "the start of its metrics")
time.sleep(3)
first = exported([*nodes, extra])
rig.say("(a)", first, "| the cluster:", cluster.brief())
nodes.append(extra) if rig.CONTROL else extra.stop()
cluster.settle()

keys = [f"k{i}" for i in range(16000)]
stored = rig.keep_all(cluster.client(), keys, 8192)
for node in nodes:
    node.process.terminate()
    if not rig.CONTROL:
        node.process.wait()
        time.sleep(0.5)
for node in nodes:
    node.process.wait()
for node in nodes:
    node.start(wait=False)
rig.until(
    lambda: (
        (
            (v := cluster.view())
            and all(m["up"] for m in v["members"])
            and v["copies_missing"] != 8192
        )
        or time.time() - began > 40
    ),
    30,
)
time.sleep(3)
counts = rig.tally(cluster.client(), {k: stored[k] for k in keys[:100]})
second = exported(nodes)
rig.say("(b)", second, "|", cluster.brief(), "| 100 keys:", counts)
rig.verdict(
    first + second > 0,
    f"partitions_unavailable with every member up: {first} from a node with no map, "
    f"{second} during a restore",
)
