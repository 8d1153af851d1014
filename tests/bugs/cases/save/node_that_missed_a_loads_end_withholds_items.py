"""A node hears nothing more from a loader once that has removed its mark. Looks for saved items
that are withheld for far longer than the lock's 5 s. In the control, it hears of the end.
"""

from tests.bugs import rig

from ._held_load import NAMES, Job

job = Job()
job.put(b"saved tokens")
job.save_and_clear()
with job.load_with_its_end_held():
    given = len(job.take("train", 25))
rig.verdict(given < len(NAMES), f"{given} of {len(NAMES)} items came within 25 s")
