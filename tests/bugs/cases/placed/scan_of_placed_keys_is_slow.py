"""A scan of the keys that one host has placed takes many times as long as one of named keys.

Most partitions hold none of them, so each page fetches many more partitions than it returns.
--control names both sets of keys.
"""

import time

from tests.bugs import rig

COUNT = 100_000


def scan_time(client, prefix):
    began = time.process_time()
    if sum(1 for _ in client.scan(prefix)) != COUNT:
        rig.setup_failed("a scan lacks keys")
    return time.process_time() - began


def main():
    cluster = rig.Cluster(4, 256, **rig.FEW_THREADS)
    client = cluster.client_on(0)
    rig.fill(client, (f"named/{i:028}" for i in range(COUNT)), b"x", keep=True)
    if rig.CONTROL:
        rig.fill(client, (f"other/{i:028}" for i in range(COUNT)), b"x", keep=True)
    else:
        client.put_many_under("other/", [b"x"] * COUNT, keep=True)
    named, other = scan_time(client, "named/"), scan_time(client, "other/")
    return other < 3 * named, f"the scan used {other:.2f} s of CPU, against {named:.2f} s"


rig.run(main)
