"""On Python 3.10, `with c.lease(k) as lease, lease.view() as view:` (the form in
docs/guides/python.md) never counts its read. The reads=1 object stays, and is delivered again.
--control binds the view to a name before the `with`.
"""

import time

import leasehold
from tests.bugs import rig

COUNT = 100


def read(c, key):
    with c.lease(key) as lease, lease.view() as view:
        return bytes(view)


def read_control(c, key):
    with c.lease(key) as lease:
        view = lease.view()
        with view:
            return bytes(view)


again = 0
node = rig.Node(256, segment=None)
for transport in ("shm", "tcp"):
    with (
        leasehold.Client(node.address, transport=transport) as c,
        leasehold.Client(node.address) as other,
    ):
        keys = [f"{transport}/{i}" for i in range(COUNT)]
        c.put_many({key: key.encode() * 1000 for key in keys}, reads=1)
        for key in keys:
            assert (read_control if rig.CONTROL else read)(c, key) == key.encode() * 1000
        time.sleep(0.5)
        found = sum(value is not None for value in other.get_many(keys))
        print(f"{transport}: {found} of {COUNT} were delivered again")
        again += found

# What a job sees: a relay of 1 MiB rollouts through a node of 64 MiB.
node = rig.Node(64, segment=None)
with leasehold.Client(node.address) as c:
    relayed = 0
    try:
        for relayed in range(300):
            c.put(f"rollout/{relayed}", bytes(1 << 20), reads=1, wait=2)
            (read_control if rig.CONTROL else read)(c, f"rollout/{relayed}")
        relayed += 1
    except leasehold.Full as error:
        print("Full:", error)
rig.verdict(
    again or relayed < 300,
    f"{again} of {2 * COUNT} read reads=1 objects were delivered again; "
    f"{relayed} of 300 rollouts were relayed",
)
