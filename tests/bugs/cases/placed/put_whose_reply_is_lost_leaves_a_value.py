"""A put_under whose reply is lost is made again elsewhere, and must not leave its first value.

The writer hears no more on its connections to its host's node, which still stores what it sends.
--control drops no replies.
"""

import os

from tests.bugs import rig


def main():
    cluster = rig.Cluster(3, 16, **rig.LEAN)
    writer = cluster.client_on(0, transport="tcp")
    keys = [writer.put_under("job/", b"value", keep=True) for _ in range(100)]
    if not rig.CONTROL:
        rig.drop_replies(cluster.nodes[0], os.getpid())
    keys += writer.put_many_under("job/", [b"value"] * 64, keep=True)
    if not rig.CONTROL and sum(each["puts"] for each in cluster.stats()) <= 2 * len(keys):
        rig.missed_moment("no value was stored twice")
    reader = cluster.client()

    def listed():
        return {each.key for each in reader.scan("job/")}

    rig.until(lambda: listed() == set(keys), 30)
    found = listed()
    return found == set(keys), f"{len(found)} keys are stored, and {len(keys)} were given"


rig.run(main)
