"""A save has items whose tokens a reader has scored. A sampler redoes them during the load, before
or after that has stored the rewards. Looks for the second tokens with the first ones' reward. In
the control, the sampler puts after the load.
"""

from collections import Counter

from tests.bugs import rig

from ._held_load import NAMES, Job


def score(job, wait):
    with job.take("reward", wait) as batch:
        if batch:
            batch.done(add={"reward": [b"for " + item["tokens"][:3] for item in batch]})


for moment in b"~loading", b"first tokens":
    job = Job()
    job.put(b"first tokens")
    score(job, 20)
    job.save_and_clear()
    with job.load_held_at(lambda data, moment=moment: moment in data):
        stored = sum(job.put(b"second tokens"))
    if not job.is_loaded:
        rig.missed_moment("the load has failed, as it may if its lock lapses")
    score(job, 20 if stored else 0)
    seen = Counter((i["tokens"], i["reward"]) for i in job.take("train", 20, after=["reward"]))
    right = (b"second tokens", b"for sec") if stored else (b"first tokens", b"for fir")
    if seen != {right: len(NAMES)}:
        rig.verdict(True, f"{stored} puts gave true, and the trainer got {seen}")
rig.verdict(False, "each reward is for its item's tokens")
