"""An item of parts is removed by its key, which frees its name at once. Parts of 4 MiB that are
then put under that name are acknowledged, and never stored.

One node, no fault. The client finds the old part, which the head has yet to remove, and takes its
own for a repeat.
--control: the parts are a byte under 4 MiB.
"""

# marks: open

from tests.bugs import rig

ROUNDS, SIZE = 20, 4 * rig.MiB - rig.CONTROL
client = rig.Node(256).client()
q = client.queue("job/rollouts")


def put(name, fill):
    q.put_many([fill * SIZE] * 2, item=name, part=["tokens", "logits"], parts=2)


lost = 0
for name in map(str, range(ROUNDS)):
    put(name, b"o")
    with q.take(wait=5) as batch:
        assert client.remove(batch.keys[0])
    put(name, b"n")
    with q.take(wait=1) as batch:
        lost += batch.values != [{"tokens": b"n" * SIZE, "logits": b"n" * SIZE}]
        batch.done()
rig.verdict(lost > 0, f"{lost} of {ROUNDS} acknowledged items were never delivered")
