"""Both copies crash, and one comes back. It serves its objects, though only the other could show
that they are the newest. They must be Unavailable, with `stat` naming the other, and be served once
that is forgotten, unread `reads` objects too. --control: the other comes back instead.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 32, rejoin_wait="10m", **rig.LEAN)
tag, (back, away) = cluster.tags()(0, 1), cluster.nodes[:2]
stored = {f"{tag}kept": b"kept", f"{tag}rollout": b"rollout"}
cluster.c.put(f"{tag}kept", b"kept", keep=True)
cluster.c.put(f"{tag}rollout", b"rollout", reads=1)
for node in back, away:
    node.pause()
for node in back, away:
    node.kill()
if not cluster.until(lambda view: view["partitions_unavailable"]):
    rig.setup_failed("the copies were not missed")
back.start()
early = rig.tally(cluster.client(timeout=2), stored)
named = f"wait for {away.address}." in cluster.cli("stat").stdout
away.start() if rig.CONTROL else cluster.cli("forget", away.address).check_returncode()
lost = cluster.settle()["lost_partitions"]
late = rig.tally(cluster.client(), stored)
rig.verdict(
    early["Unavailable"] < 2 or not named or late["right"] < 2 or lost,
    f"with one back: {dict(early)}; stat names the other: {named}; then {dict(late)}, {lost} lost",
)
