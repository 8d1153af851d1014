"""A lease on a reads=1 object is held up for most of its timeout, as while etcd has no leader. It
then meets another reader's lease, and waits a whole second for that one's count, which it has no
time for. --control holds nothing up.
"""

import time

import leasehold
from tests.bugs import rig

TIMEOUT, LEFT = 4.0, 0.95


def hold_up(data):
    return rig.CONTROL or time.monotonic() > began + TIMEOUT - LEFT


listen = rig.free_address()
proxy = rig.Proxy(listen)
node = rig.Node(32, listen=listen, advertise=proxy.address, lease_ttl="60s", **rig.LEAN)
first, second = (leasehold.Client(proxy.address, "tcp", TIMEOUT) for _ in range(2))
second.put("rollout", b"rollout", reads=1)
held = first.lease("rollout")
began = time.monotonic()
proxy.on_request = hold_up
try:
    assert second.lease("rollout")
    failure = ""
except leasehold.Unavailable as error:
    failure = str(error)
if failure and "another reader" not in failure:
    rig.missed_moment(failure)
rig.verdict(failure, failure or "the lease was granted")
