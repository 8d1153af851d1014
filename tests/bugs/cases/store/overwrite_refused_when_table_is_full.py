"""Once kept objects fill the table, no key can be overwritten if (a) readers hold 1,024 old
versions, or (b) the keys are so long that the record heap fills before the slots.
--control releases the leases first, and uses short keys.
"""

import leasehold as lh
from tests.bugs import rig


def stored(c, keys):
    results = c.put_many(dict.fromkeys(keys, b"a"), keep=True, return_exceptions=True)
    return [
        key for key, result in zip(keys, results, strict=False) if not isinstance(result, lh.Error)
    ]


c = rig.Node(64, max_objects="32768").client()
keys = stored(c, [f"k{i}" for i in range(40000)])
leases = c.lease_many(keys[:2000])
if rig.CONTROL:
    c.release_many(leases)
rig.fill(c, keys[:2000], b"b", keep=True)
held = rig.fill(c, keys[2000:3000], b"b", batch=1, keep=True)
rig.say(f"(a) {held} of 1000 overwrites of keys that nobody has leased were refused")
c = rig.Node(16).client()
keys = stored(c, [f"{i:0{10 if rig.CONTROL else 1000}}" for i in range(280000)])
long = rig.fill(c, keys[:1000], b"b", batch=1, keep=True)
rig.say(f"(b) {len(keys)} objects fill the table; {long} of 1000 overwrites were refused")
rig.verdict(held + long != 0, f"{held + long} of 2000 overwrites were refused")
