"""A get_many whose lookups are granted, and whose reads keep failing, never times out.

A proxy closes each connection once it has carried a large reply, so lookups pass and no value does.
--control asks for one key instead of two.
"""

import threading
import time

import leasehold
from tests.bugs import rig


def main():
    node = rig.Node(64)
    keys = ["a"] if rig.CONTROL else ["a", "b"]
    for key in keys:
        node.client().put(key, bytes(4 * rig.MiB), keep=True)
    proxy = rig.Proxy(node.address)
    client = leasehold.Client(proxy.address, transport="tcp", timeout=1)
    assert all(client.contains_many(keys))
    proxy.on_reply = lambda data: len(data) < 8192
    ended = []

    def get():
        began = time.monotonic()
        got = client.get_many(keys, return_exceptions=True)
        ended.append(f"{str(got[0])[:100]} after {time.monotonic() - began:.1f} s")

    thread = threading.Thread(target=get, daemon=True)
    thread.start()
    thread.join(10)
    grants = node.stats().get("grants")
    return bool(ended), f"timeout=1: {ended or 'still running after 10 s'}, {grants} grants"


rig.run(main)
