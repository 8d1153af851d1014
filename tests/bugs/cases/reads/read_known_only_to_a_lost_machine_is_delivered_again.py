"""A consumer leases reads=1 objects from the node on its machine, which then loses its network. The
consumer reads and releases them. Nothing outside can hear of that, so another consumer gets them
from their other copy. --control leaves out the cut.
"""

import os
import sys
import time

import leasehold
from tests.bugs import rig


def keys_of(tag):
    return [f"rollout/{tag}/{i}" for i in range(200)]


def consumer(addresses, tag):
    os.environ["LEASEHOLD_HOST"] = "h0"
    client = leasehold.Client(addresses)
    leases = client.lease_many(keys_of(tag))
    rig.say("ready", *{lease.node for lease in leases})
    sys.stdin.readline()
    read = sum(lease.read() == b"rollout" for lease in leases)
    client.release_many(leases)
    rig.say(read)
    sys.stdin.readline()


def main():
    cluster = rig.Cluster(4, 16, each=lambda i: {"group": 7000 + i}, **rig.FEW_THREADS)
    port, tag = cluster.nodes[0].port, cluster.tags()(0, 1)
    cluster.c.put_many(dict.fromkeys(keys_of(tag), b"rollout"), reads=1)
    first = rig.role("consumer", cluster.addresses, tag, group=7000)
    if rig.ready(first) != cluster.nodes[0].address:
        rig.missed_moment("a slow lookup turned to the other machine")
    second = cluster.client_on(1, transport="tcp", timeout=20)
    if not rig.CONTROL:
        rig.nft(
            f"""table ip cut {{ chain out {{ type filter hook output priority 0;
            tcp sport {port} accept
            meta skgid 7000 tcp dport != {port} drop
            meta skgid != 7000 tcp dport {port} drop
            }}; }}"""
        )
    rig.tell(first)
    once = int(rig.hear(first, 20) or rig.setup_failed("the first consumer did not read"))
    time.sleep(1)
    again = sum(each is not None for each in second.get_many(keys_of(tag)))
    return not again, f"{again} of {once} consumed objects were delivered again"


rig.run(main, {"consumer": consumer})
