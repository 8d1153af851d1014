"""A reader keeps the tokens of 70,000 leases on reads=1 values, all of which a rival has had first.
It drops the leases, and asks by each token whether its read counted. The oldest give True. The
control has 1,000.
"""

# marks: open

from tests.bugs import rig

KEYS = [f"k{n}" for n in range(1000 if rig.CONTROL else 70_000)]

node = rig.Node(128, **rig.LEAN)
reader, rival = node.client(), node.client()
rig.fill(rival, KEYS, b"v", reads=1)
leases = reader.lease_many(KEYS)
reader.read_many(leases, [bytearray(1) for _ in KEYS])
tokens = [lease.token for lease in leases]
if None in rival.get_many(KEYS):
    rig.setup_failed("the rival missed a value")
reader.release_many(leases)
del leases
wrong = sum(reader.release(token) for token in tokens)
rig.verdict(wrong > 0, f"{wrong} of {len(KEYS)} releases gave True for a value that a rival has")
