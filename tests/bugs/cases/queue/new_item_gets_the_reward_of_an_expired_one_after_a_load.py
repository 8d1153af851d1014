"""Items with a `ttl` are given a reward by one reader, and wait for the other. The job is saved
while they run out, and the save is loaded on a new node. Once all have expired, the job samples
the same names again. Looks for a put that gives True, whose item skips the reward's reader and
reaches the trainer with the expired item's reward. --control saves before the first runs out.
"""

# marks: open

from tests.bugs import rig

from ._expiring import COUNT, saved_and_loaded


def put(queue, name, ttl):
    queue.put(b"first tokens", item=name, part="tokens", ttl=ttl)


def score(queue):
    while batch := queue.take(256, reader="reward", wait=0.3):
        batch.done(add={"reward": [b"reward of " + item["tokens"] for item in batch]})


queue = saved_and_loaded(put, score, readers=["reward", "train"])
left = queue.stats()["unfinished"]
stored = sum(queue.put(b"second tokens", item=f"item-{n}", part="tokens") for n in range(COUNT))
score(queue)
trained = queue.take(COUNT, reader="train", after=["reward"], wait=1).values
wrong = sum(item["reward"] != b"reward of " + item["tokens"] for item in trained)
rig.verdict(
    wrong > 0 or len(trained) < stored,
    f"{stored} new items were stored, {len(trained)} were trained, and {wrong} had another"
    f" sampling's reward; the load had left {left} expired items unfinished",
)
