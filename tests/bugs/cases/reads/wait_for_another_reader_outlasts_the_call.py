"""A lease on a reads=1 object is held up for most of its timeout, as while etcd has no leader. It
then meets a lease that its client has abandoned, and waits a whole second for that, which it has no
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
client = leasehold.Client(proxy.address, "tcp", TIMEOUT)
client.put("rollout", b"rollout", reads=1)
client.lease("rollout").abandon()
began = time.monotonic()
proxy.on_request = hold_up
try:
    assert client.lease("rollout")
    failure = ""
except leasehold.Unavailable as error:
    failure = str(error)
if failure and "another reader" not in failure:
    rig.missed_moment(failure)
rig.verdict(failure, failure or "the lease was granted")
