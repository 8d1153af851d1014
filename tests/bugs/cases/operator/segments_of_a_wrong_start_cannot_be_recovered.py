"""Some nodes, and then all, start once on wrong paths, and take a few puts. They are started on
their own segments again. `recover` must bring back every key that missed, but not with `--empty`.
"""

from tests.bugs import rig

cluster = rig.Cluster(6, 16, **rig.LEAN)


def restart(nodes, segments):
    for node in nodes:
        node.kill()
    for node, segment in zip(nodes, segments, strict=True):
        node.start(wait=False, segment=segment)


def slip(nodes, prefix, *choice):
    older = rig.keep_all(cluster.c, [f"{prefix}/{i}" for i in range(600)], 500)
    right = [node.segment for node in nodes]
    restart(nodes, [f"{segment}-{prefix}" for segment in right])
    cluster.settle()
    found = cluster.client().contains_many([*older])
    missing = {key: older[key] for key, is_there in zip(older, found, strict=True) if not is_there}
    if not missing:
        rig.setup_failed("the slip lost nothing")
    rig.keep_all(cluster.client(), [f"meanwhile/{i}" for i in range(50)], 500)
    restart(nodes, right)
    rig.until(lambda: cluster.view()["nodes_to_recover"] == len(nodes), 30, "their wait")
    if "leasehold forget" not in (early := cluster.cli("recover", *choice)).stderr:
        rig.verdict(True, f"`recover` did not await the wrong segments: {early}")
    for node in nodes:
        rig.until(
            lambda node=node: cluster.cli("forget", node.address).returncode == 0, 20, "forget"
        )
    cluster.until(lambda view: all(m["up"] or not m["partitions"] for m in view["members"]))
    done = cluster.cli("recover", *choice)
    cluster.settle()
    # Only these count, since other partitions may have moved to the wrong segments meanwhile.
    counts = rig.tally(cluster.client(), missing)
    if done.returncode or counts["missing" if choice else "right"] != len(missing):
        rig.verdict(True, f"{prefix}: {dict(counts)}; {done.stdout} {done.stderr}")


def a_pair():
    chains = [tuple(chain) for chain in cluster.chains()]
    return max(set(chains), key=chains.count)


slip(a_pair(), "pair")
slip(a_pair(), "erased", "--empty")
slip(cluster.nodes, "all")
rig.verdict(False, "each `recover` did as it was told")
