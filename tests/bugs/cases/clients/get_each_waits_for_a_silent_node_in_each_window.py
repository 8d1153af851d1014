"""get_each waits for a silent node once for each 64 keys, and so runs far over its timeout.

The only node is paused, and a client with a timeout of 1 s asks for 30,000 keys. --control pauses
no node.
"""

import time

from tests.bugs import rig


def main():
    node, keys = rig.Node(64, **rig.LEAN), [f"key/{i}" for i in range(30_000)]
    client = node.client(timeout=1, transport="tcp")
    client.get_many(keys)
    if not rig.CONTROL:
        node.pause()
    began = time.monotonic()
    results = [result for _, result in client.get_each(keys, return_exceptions=True)]
    took, kinds = time.monotonic() - began, rig.tally_results(results)
    is_right = kinds == {"miss" if rig.CONTROL else "Unavailable": len(keys)}
    return is_right and took < 8, f"{dict(kinds)} took {took:.1f} s"


rig.run(main)
