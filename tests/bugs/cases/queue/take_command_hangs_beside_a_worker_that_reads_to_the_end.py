"""The manual says that the FILE of `queue take --add` can be a pipe from the program that works
on the item. That program here is `sha256sum`, which reads its input to the end. Looks for a
pipeline that never ends, while the item stays taken. --control has `head -c` tell the program where
to stop.
"""

import os
import subprocess

from tests.bugs import rig

node, folder = rig.Node(16, lease_ttl="2s"), rig.folder()
queue = node.client().queue("job/rollouts", readers=["score", "train"])
queue.put(b"tokens", item="prompt-1")
os.mkfifo(f"{folder}/sum")

take = f"{rig.BINARY} queue take job/rollouts --address {node.address} --readers score,train"
worker = "head -c 6 | sha256sum" if rig.CONTROL else "sha256sum"
command = f"{take} --reader score --add sum=sum | ({worker}) > sum"
try:
    code = rig.spawn("bash", "-c", command, cwd=folder).wait(15)
except subprocess.TimeoutExpired:
    taken = queue.stats("score")["taken"]
    rig.verdict(True, f"it hangs after 15 s, and {taken} item is still taken, with a TTL of 2 s")
batch = queue.take(reader="train", parts=["sum"], wait=3)
rig.verdict(not batch, f"exit {code}, and the trainer gets {batch.values}")
