"""A whole listing that runs as a node returns leaves out plain keys, which are then read.

Full nodes evict apart, so some plain keys are on one copy only. That node is restarted on its
segment, while clients list. Each client stalls once, which widens the race.
No key that a listing which is not partial has left out may be there afterwards.
--control: the listings and stalls come once the node has returned.
"""

# marks: cores=2

import json
import signal
import sys
import time

import leasehold as lh
from tests.bugs import rig

LISTERS, PREFIXES, EACH = 24, 6, 1000


def keys_of(prefix):
    return [f"{prefix}{i}" for i in range(EACH)]


def lister(addresses):
    client = lh.Client(addresses)
    client.list("warm")
    rig.say("ready")
    for line in sys.stdin:
        omitted = []
        for prefix in line.split():
            cursor, seen, partial = 0, set(), False
            while cursor is not None:
                page = client.list(prefix, cursor)
                cursor, partial = page.next, partial or page.partial
                seen |= {each.key for each in page.objects}
            omitted += [] if partial else [key for key in keys_of(prefix) if key not in seen]
        # SIGSTOP cuts a write to a full pipe short, and only a buffered file writes the rest.
        with open(sys.stdout.fileno(), "w", closefd=False) as out:
            print(json.dumps(omitted), file=out)


def main():
    cluster = rig.Cluster(3, 32, **rig.LEAN)
    listers = [rig.role("lister", cluster.addresses) for _ in range(LISTERS)]
    for each in listers:
        rig.ready(each)
    c, back = cluster.c, 0
    for turn in range(6):
        node, near = cluster.nodes[turn % 3], cluster.client_on(turn % 3)
        prefixes = [[f"t{turn}/{n}/{p}/" for p in range(PREFIXES)] for n in range(LISTERS)]
        every = [key for own in prefixes for prefix in own for key in keys_of(prefix)]
        rig.fill(c, every, b"value")
        # Readers on its host hold them while the memory turns over.
        leases = near.lease_many(every)
        near.release_many([each for each in leases if each.node != node.address])
        rig.churn(c, 130)
        c.remove_prefix("churn/")
        near.release_many(leases)

        node.kill()
        cluster.until(lambda view: not all(member["up"] for member in view["members"]))
        node.start(wait=False)
        cluster.until(lambda view: all(member["up"] for member in view["members"]))
        if rig.CONTROL:
            cluster.settle()
        for each, own in zip(listers, prefixes, strict=True):
            rig.tell(each, " ".join(own))
            time.sleep(0.03)
            each.send_signal(signal.SIGSTOP)
        cluster.settle(quiet=0.3)
        for each in listers:
            each.send_signal(signal.SIGCONT)
        omitted = [key for each in listers for key in json.loads(rig.hear(each, 60))]
        back = c.get_many(omitted).count(b"value")
        rig.say(f"{len(every) - len(omitted)} listed, {len(omitted)} left out, {back} of them read")
        if back:
            break
        c.remove_all()
    return not back, f"{back} keys that whole listings left out were read afterwards, with no put"


rig.run(main, {"lister": lister})
