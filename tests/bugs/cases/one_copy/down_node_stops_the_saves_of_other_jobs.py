"""One job uses one copy, and a node is down. Another job's listings must be whole, and its saves,
loads and removals must work. The first job's must not pass for whole, and neither must those of a
prefix whose only such key has come from another cluster by a plain put.
"""

import leasehold
from tests.bugs import rig

from . import _values

cluster = rig.Cluster(3, 32, rejoin_wait="10m", **rig.LEAN)
c, folder = cluster.c, rig.folder() + "/save"
_values.put(cluster.client_on(0), 10)
c.put(rig.Node(8).client().put_under("copied/", b"x", copies=1), b"x")
keys = {f"other/{number}" for number in range(50)}
c.put_many(dict.fromkeys(keys, b"x"), keep=True)
cluster.nodes[0].kill()
cluster.until(lambda view: view["single_partitions_unavailable"])


def works(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except leasehold.Unavailable:
        return False
    return True


def is_whole():
    page = c.list("other/")
    return not page.partial and {each.key for each in page.objects} == keys


hasty = cluster.client(timeout=2)
seen = {"listed": is_whole(), "saved": works(c.save, "other/", folder)}
if seen["saved"]:
    seen["removed"] = c.remove_prefix("other/") == len(keys)
    seen["loaded"] = works(c.load, folder) and is_whole()
    seen["replaced"] = works(c.load, folder, replace=True) and is_whole()
seen["partial"] = all(c.list(prefix).partial for prefix in ("job/", "job/x", "jo", "", "copied/"))
seen["refused"] = not works(hasty.save, "job/", rig.folder() + "/save")
seen["first use"] = _values.fates(c, _values.put(c, 10, "other/")) == {"whole": 10}
seen["partial since"] = hasty.list("other/").partial
rig.verdict(not all(seen.values()), f"{seen}")
