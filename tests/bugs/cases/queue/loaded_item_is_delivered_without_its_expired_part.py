"""Each item of a queue with readers has a prompt with a `ttl`, and an answer with none. The job is
saved while prompts run out, and the save is loaded on a new node. Looks for items that a reader is
given with an answer and no prompt. --control saves before the first prompt runs out.
"""

# marks: open

from tests.bugs import rig

from ._expiring import COUNT, saved_and_loaded


def put(queue, name, ttl):
    queue.put(b"prompt", item=name, part="prompt", ttl=ttl)
    queue.put(b"answer", item=name, part="answer")


queue = saved_and_loaded(put, readers=["train"])
batch = queue.take(COUNT, reader="train", wait=1)
halves = sum("prompt" not in item for item in batch.values)
rig.verdict(halves > 0, f"{halves} items were delivered without their prompts")
