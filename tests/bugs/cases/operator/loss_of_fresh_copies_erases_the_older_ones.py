"""Two nodes keep one copy. One crashes, and the other overwrites half of its keys and is then lost.
Every key of the first is erased, though its segment is intact. They must stay closed, as `stat`
and the log say, and `leasehold recover` must open them as they were, or with --empty as missing.
"""

from tests.bugs import rig

for flags in ([], ["--empty"]):
    k = rig.Cluster(2, 16, copies=1, **rig.LEAN)
    holder, other = k.nodes
    keys = [f"k{i}" for i in range(600)]
    k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)
    holder.kill()
    got = k.client(timeout=2).get_many(keys, return_exceptions=True)
    keys = [key for key, each in zip(keys, got, strict=True) if each != b"old"]
    k.c.put_many(dict.fromkeys(keys[::2], b"new"), keep=True)
    other.lose()
    for node in k.nodes:
        node.start(wait=False)
    for node in k.nodes:
        node.await_ready()
    expected = dict.fromkeys(keys, None if flags else b"old")
    closed, before = rig.tally(k.client(timeout=1), expected), k.view()
    if closed["Unavailable"] < len(keys):
        rig.verdict(True, f"keys were answered before anyone chose: {dict(closed)}")
    if not all("leasehold recover" in text for text in (k.cli("stat").stdout, holder.logged())):
        rig.verdict(True, "the operator is not told what to do")
    said = k.recover(*flags)
    counted = k.settle()["lost_partitions"] - before["lost_partitions"]
    opened = rig.tally(k.client(), expected)
    if opened["right"] < len(keys) or counted != before["partitions_to_recover"]:
        rig.verdict(True, f"{said} {dict(opened)}; {counted} partitions were counted")
    for node in k.nodes:
        node.kill()
rig.verdict(False, "the older copies waited, and were opened or erased as ordered")
