"""A node stays up, but hears nothing more from a loader once that has removed its mark. Looks for
new items with readers that are withheld for well over the lock's 5 s. In the control, it hears of
the end.
"""

# marks: open, racing

from tests.bugs import rig

from ._held_load import Job

job = Job()
job.put(b"saved tokens")
job.save_and_clear()
with job.load_with_its_end_held():
    queue = job.c.queue("job/new", readers=["train"])
    queue.put(b"x")
    given = len(queue.take(1, wait=12, reader="train"))
rig.verdict(not given, f"{given} items came within 12 s")
