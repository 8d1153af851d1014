"""One node, and no fault. A reader's word of its read is 0.3 s late, and a second reader is given
the consumed reads=1 object meanwhile. --control delays nothing.
"""

import time

import leasehold
from tests.bugs import rig

WORD_OF_A_READ = 6, 20  # A Release or a Count.


def hold_up(data):
    if len(data) > 4 and data[4] in WORD_OF_A_READ and not rig.CONTROL:
        time.sleep(0.3)


listen = rig.free_address()
proxy = rig.Proxy(listen)
node = rig.Node(32, listen=listen, advertise=proxy.address, **rig.LEAN)
first, second = (leasehold.Client(proxy.address, transport="tcp") for _ in range(2))
proxy.on_request = hold_up
again = 0
for key in map(str, range(10)):
    second.put(key, b"rollout", reads=1)
    assert first.get(key)
    time.sleep(0.05)
    again += second.get(key) is not None
rig.verdict(again, f"{again} of 10 consumed objects were delivered again")
