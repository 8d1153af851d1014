"""A writer puts a large value for which no pair is better than its own. It concludes the same of
its small values, so its own pair evicts those unread while the others have free room. In the
control another client puts the large value.
"""

import contextlib

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(6, 32, **rig.LEAN)
small = bytes(64 * rig.KiB)


def lost_after(in_one_call):
    cluster.c.remove_prefix("a/")
    cluster.c.put_many({f"a/kept{i}": small for i in range(240)}, keep=True)
    writer, large = cluster.client_on(0), bytes(31 * rig.MiB)
    keys = writer.put_many_under("a/", [small] * 100)
    batch = [large] * (in_one_call and not rig.CONTROL) + [small] * 700
    if not in_one_call:
        with contextlib.suppress(leasehold.Full):
            (cluster.client_on(0) if rig.CONTROL else writer).put_under("a/", large)
    keys += writer.put_many_under("a/", batch, return_exceptions=True)[-700:]
    return cluster.c.contains_many(keys).count(False)


lost = [lost_after(in_one_call) for in_one_call in (False, True)]
rig.verdict(any(lost), f"{lost} of 800 values were evicted from a cluster that had room")
