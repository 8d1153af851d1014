"""A job fills its limit with whole items and items of parts, is saved, and is rolled back. Nothing
else runs, and nothing fails. The load passes its check, removes the job's objects, and is then
Full. --control raises the limit by 4 KiB before each load.
"""

import contextlib
import random

import leasehold
from tests.bugs import rig

c = rig.Cluster(2, 32, **rig.LEAN).client(timeout=3)
for turn in range(100):
    draw, folder, queue = random.Random(turn), rig.folder(), c.queue("job/rollouts")
    c.create_job("job/", limit=200 * rig.KiB)
    for number in range(330):
        value = bytes(draw.randint(1, 2000 if number < 150 else 500))
        with contextlib.suppress(leasehold.Full):
            if number % 2:
                queue.put(value)
            else:
                queue.put(value, item=str(number), part="answer", parts=2)
                queue.put(b"1", item=str(number), part="reward", parts=2)
    before = queue.stats()["bytes"]
    c.save("job/", folder)
    if rig.CONTROL:
        c.create_job("job/", limit=204 * rig.KiB)
    try:
        c.load(folder, replace=True)
    except leasehold.Full as error:
        if (after := queue.stats()["bytes"]) != before:
            rig.verdict(True, f"rollback {turn + 1} leaves {after} of {before} bytes: {error}")
    c.remove_job("job/")
rig.verdict(False, "100 rollbacks were whole, or changed nothing")
