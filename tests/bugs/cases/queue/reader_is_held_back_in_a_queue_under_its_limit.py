"""A job runs its stages in turn: it generates a batch, item by item, and then trains on it. The
limit is half as large again as the whole batch with its added parts, but names fall unevenly on the
nodes. Looks for prompts that the generator is never given. --control has no limit.
"""

from tests.bugs import rig

BATCH, ANSWER = 32, 100_000
LIMIT = None if rig.CONTROL else BATCH * ANSWER * 3 // 2

cluster = rig.Cluster(8, 32, **rig.LEAN)
queue = cluster.c.queue("job/rollouts", readers=["generate", "train"], limit=LIMIT)
queue.take(reader="train", after=["answer"])
for step in range(30):
    queue.put_many([b"prompt"] * BATCH, item=[f"{step}-{n}" for n in range(BATCH)], part="prompt")
    for done in range(BATCH):
        with queue.take(reader="generate", wait=15) as batch:
            if not batch:
                held = queue.stats()["bytes"] / LIMIT
                rig.verdict(True, f"step {step} stops after {done}, at {held:.0%} of the limit")
            batch.done(add={"answer": [bytes(ANSWER)]})
    with queue.take(BATCH, at_least=BATCH, reader="train", after=["answer"], wait=15) as batch:
        batch.done()
rig.verdict(False, "all 30 steps ran")
