"""`leasehold queue take --add reward=PIPE | worker > PIPE` gets Ctrl-C, which ends the worker half
way through its output. The item must go back to that reader, or have the whole part. Looks for half
a part that is stored as the reader's result. --control lets the worker finish.
"""

import os
import signal
import subprocess
import time

from tests.bugs import rig

READERS, WHOLE = ["score", "train"], b"0.987654"

node, folder = rig.Node(16), rig.folder()
queue = node.client().queue("job/rollouts", readers=READERS)
queue.put(b"tokens", item="prompt-1", part="tokens")
os.mkfifo(f"{folder}/reward")

take = f"{rig.BINARY} queue take job/rollouts --address {node.address} --readers score,train"
worker = "head -n 1 >/dev/null; printf 0.9; touch begun; sleep 2; printf 87654"
pipeline = subprocess.Popen(
    [
        "env",
        "--default-signal=INT",
        "bash",
        "-c",
        f"{take} --reader score --add reward=reward | ({worker}) > reward",
    ],
    cwd=folder,
    start_new_session=True,
)
rig.until(lambda: os.path.exists(f"{folder}/begun"), 20, "the worker's start")
time.sleep(0.5)
if not rig.CONTROL:
    os.killpg(pipeline.pid, signal.SIGINT)  # As a terminal does.
pipeline.wait(20)

trained = queue.take(reader="train", after=["reward"], wait=3)
reward = bytes(trained.values[0]["reward"]) if trained else None
again = len(queue.take(reader="score"))
rig.verdict(
    reward not in (None, WHOLE) or (rig.CONTROL and reward is None),
    f"the trainer gets the reward {reward}, of {WHOLE}; the scorer gets {again} items again",
)
