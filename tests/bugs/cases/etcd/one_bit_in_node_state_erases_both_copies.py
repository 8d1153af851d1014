"""One flipped bit in one node's segment erases kept keys from both copies, with no loss counted or
logged.

Two nodes stop together. In one segment, one bit of one partition's `since` is flipped. Both
start. The other segment is intact. The keys are one group, so they share a partition. --control
flips nothing.
"""

from tests.bugs import rig

STATES = (
    4096 + 64 + 32 * 64
)  # NodeState::partitions. Each is last_version, horizon and since, in 24 bytes.


def state(node):
    with open(node.segment, "rb") as file:
        file.seek(STATES)
        return file.read(24 * 4096)


worst = 0
cluster = rig.Cluster(2, 128, **rig.LEAN)
nodes = cluster.nodes
for turn, victim in enumerate(
    nodes * 5
):  # Only the copy that is revived matters, so each is tried in turn.
    cluster.settle()
    client = cluster.client()
    before = state(victim)
    keys = [f"{{group{turn}}}/{i}" for i in range(500)]
    stored = rig.keep_all(client, keys, 1000)
    after = state(victim)
    (partition,) = [
        p for p in range(4096) if before[24 * p : 24 * p + 8] != after[24 * p : 24 * p + 8]
    ]
    for node in nodes:
        node.pause()
    for node in nodes:
        node.kill()
    if not rig.CONTROL:
        with open(victim.segment, "r+b") as file:
            file.seek(STATES + 24 * partition + 19)
            byte = file.read(1)[0]
            file.seek(-1, 1)
            file.write(bytes([byte ^ 0x40]))
    for node in nodes:
        node.start(wait=False)
    if not all(node.is_ready(30) for node in nodes):
        if not (victim.process.poll()):
            rig.setup_failed("no restart")
        rig.verdict(False, "refused: " + victim.tail(1))
    cluster.settles()
    counts = rig.tally(cluster.client(), stored)
    rig.say(f"bit flipped on {victim.host}:", counts, cluster.brief())
    worst = max(worst, 500 - counts["right"])
    if worst:
        break
rig.verdict(worst > 0, f"{worst} of 500 kept keys lost")
