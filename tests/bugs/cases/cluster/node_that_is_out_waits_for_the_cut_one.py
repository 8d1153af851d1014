"""One node of three loses its link to a second, which is taken out for that. Then it loses its link
to the third too, so it is cut from all its peers. It is never taken out, since too few would be
left, and the second is never let back, since it cannot reach the first. Every put fails, though two
sound nodes reach each other and etcd.
--control: both links go at once.
"""

# marks: open

import time

from tests.bugs import rig

from ._machines import Machines, cut

cluster = Machines(3, 32, **rig.LEAN)
client = cluster.client(transport="tcp")
items = {f"k{i}": b"x" for i in range(300)}
client.put_many(items, keep=True)
faulty, second, third = cluster.nodes


def sever(one, other):
    cut(one, f"ip saddr {other.ip} drop", f"ip daddr {other.ip} drop")


def out():
    return [member["address"] for member in cluster.view()["members"] if not member["up"]]


sever(faulty, second)
if not rig.CONTROL:
    client.put_many(items, keep=True)
    if rig.until(out, 10, "a node's being taken out") == [faulty.address]:
        faulty, second = second, faulty  # Nothing tells the two ends apart so far.
sever(faulty, third)
rig.fill(client, items, b"y", keep=True)
time.sleep(5)
puts = rig.tally_results(client.put_many(items, keep=True, return_exceptions=True))
which = "the cut node" if out() == [faulty.address] else "a sound node"
rig.verdict(puts["ok"] < len(items), f"puts {dict(puts)}, and {which} is out")
