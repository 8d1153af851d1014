"""Node A alone evicts some keys. B, which has them, is killed. A listing leaves them out and is not
partial. A's machine is lost, B restarts, and the keys are back though nobody has put them.
--control: A is not lost.
"""

from tests.bugs import rig
from tests.bugs.rig import MiB

k = rig.Cluster(3, 32)
a, b, third = k.nodes
c = k.c


def tag_on(*wanted):
    for i in range(200):
        before = [node.stats()["objects"] for node in k.nodes]
        c.put(f"probe/{{{wanted[1].address}-{i}}}", b"", keep=True)
        if {
            n for n, count in zip(k.nodes, before, strict=False) if n.stats()["objects"] > count
        } == {*wanted}:
            return f"{{{wanted[1].address}-{i}}}"
    rig.setup_failed("no group lies on those nodes")


on_ab, on_ac = tag_on(a, b), tag_on(a, third)
keys = [f"old/{on_ab}/{i}" for i in range(20)]
c.put_many({key: rig.value(key) for key in keys})
for i in range(200):  # Traffic that passes through A and not B.
    c.put(f"other/{on_ac}/{i}", bytes(MiB))
b.kill()
rig.until(lambda: k.view()["copies_missing"] > 0 and c.put(f"any/{on_ab}", b""), 20, "the failover")
page = c.list("old/")
if page.next is not None:
    rig.setup_failed("the listing has several pages")
unlisted = [] if page.partial else sorted({*keys} - {each.key for each in page.objects})
rig.say(f"the listing has {len(page.objects)} of {len(keys)} keys, partial={page.partial}")
if not rig.CONTROL:
    a.lose()
    a.start(wait=False)
b.start(wait=False)
k.settle()
rig.say(k.brief())
back = sum(got is not None for got in c.get_many(unlisted))
rig.verdict(back > 0, f"{back} of {len(unlisted)} keys that a whole listing left out came back")
