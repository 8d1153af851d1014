"""Tiny puts that find no room for their records evict every plain object, and are refused.

A node of 64 MiB, with the default table, holds 128 plain objects of 256 KiB. Objects of 16 bytes
with `reads=3000`, one for each client, fill the table's records. One more batch of 200 is refused,
and should evict nothing. --control leaves that batch out.
"""

import itertools

from tests.bugs import rig
from tests.bugs.rig import KiB

node = rig.Node(64, **rig.FEW_THREADS)
client = node.client()


def refused_of_batch(number):
    keys = (f"notice/{number:04}/{each:03}" for each in range(200))
    return rig.fill(client, keys, bytes(16), reads=3000)


full = (number for number in itertools.count() if refused_of_batch(number) == 200)
last = [next(full) for _ in range(3)][-1]
keys = [f"plain/{number}" for number in range(128)]
rig.fill(client, keys, bytes(256 * KiB))
before = sum(client.contains_many(keys))
if before < 100:
    rig.setup_failed(f"only {before} plain objects were stored")

refused = 0 if rig.CONTROL else refused_of_batch(last + 1)
lost = before - sum(client.contains_many(keys))
rig.verdict(
    refused == 200 and lost > 4,
    f"{refused} puts of 16 B were refused, and {lost} of {before} "
    f"plain objects of 256 KiB were evicted",
)
