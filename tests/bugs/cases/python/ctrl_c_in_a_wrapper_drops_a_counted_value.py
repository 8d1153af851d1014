"""Ctrl-C comes while a reads=1 get waits for its count. It takes effect in the function that made
the get, which then never returns the value. --control sends no signal.
"""

# marks: open

import contextlib
import os
import signal

import leasehold
from tests.bugs import rig

COUNT = 20


def interrupt(data):
    if len(data) > 4 and data[4] == COUNT and not rig.CONTROL:
        os.kill(os.getpid(), signal.SIGINT)


def wrapper():
    return client.get("key").decode()


node = rig.Node(32, **rig.LEAN)
proxy = rig.Proxy(node.address)
client = leasehold.Client(proxy.address, "tcp")
client.put("key", b"rollout", reads=1)
signal.signal(signal.SIGINT, signal.default_int_handler)
proxy.on_request = interrupt
got = None
with contextlib.suppress(KeyboardInterrupt):
    got = wrapper()
stays = node.client().contains("key")
rig.verdict(not got and not stays, f"the caller has {got}, and the object stays: {stays}")
