"""A consumer leases reads=1 objects from the node on its machine, which then loses its network.
It reads and releases them. Nothing outside can hear of that, so another consumer must get them all
from their other copy, and the release must not say that they have counted. --control leaves out the
cut: it must say so, and none may come again.
"""

import sys
import time

import leasehold
from tests.bugs import rig


def keys_of(tag):
    return [f"rollout/{tag}/{i}" for i in range(200)]


def leases_from(address, tag):
    """A new client and its leases, if it chose that copy. A local socket would pass the cut."""
    client = leasehold.Client(address, transport="tcp")
    leases = client.lease_many(keys_of(tag))
    if all(lease.node == address for lease in leases):
        return client, leases
    for lease in leases:
        lease.release_unread()
    client.close()
    return None


def consumer(address, tag):
    client, leases = rig.until(lambda: leases_from(address, tag), 30, "leases from its own node")
    rig.say("ready")
    sys.stdin.readline()
    read = sum(lease.read() == b"rollout" for lease in leases)
    rig.say(read, read if client.release_many(leases) is not False else 0)
    sys.stdin.readline()


def main():
    cluster = rig.Cluster(4, 16, each=lambda i: {"group": 7000 + i}, **rig.FEW_THREADS)
    port, tag = cluster.nodes[0].port, cluster.tags()(0, 1)
    cluster.c.put_many(dict.fromkeys(keys_of(tag), b"rollout"), reads=1)
    first = rig.role("consumer", cluster.nodes[0].address, tag, group=7000)
    rig.ready(first)
    second = cluster.client_on(1, transport="tcp", timeout=20)
    if not rig.CONTROL:
        # A closed socket still sends what it holds, and has no group. So the policy is to drop.
        rig.nft(
            f"""table ip cut {{ chain out {{ type filter hook output priority 0; policy drop;
            tcp sport {port} accept
            meta skgid 7000 tcp dport {port} accept
            meta skgid != 7000 tcp dport != {port} accept
            }}; }}"""
        )
    rig.tell(first)
    said = rig.hear(first, 20) or rig.setup_failed("the first consumer did not read")
    once, counted = map(int, said.split())
    time.sleep(1)
    again = sum(each is not None for each in second.get_many(keys_of(tag)))
    is_right = again == once - counted == (0 if rig.CONTROL else once)
    return (
        is_right,
        f"of {once} objects, {counted} were said to have counted, and {again} came again",
    )


rig.run(main, {"consumer": consumer})
