"""A batch waits 6 s for 40,000 keys. A key has no watch while it is looked up again, and a client
that falls behind with those misses brief ones. Looks for it looking each key up every second.
--control waits 1 s.
"""

from tests.bugs import rig

node, keys = rig.Node(64, segment=None, **rig.FEW_THREADS), [f"never/{i}" for i in range(40_000)]
assert not any(node.client().get_many(keys, wait=1 if rig.CONTROL else 6))
each = node.stats()["misses"] / len(keys)
rig.verdict(each > 4, f"each key was looked up {each:.1f} times")
