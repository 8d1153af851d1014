"""`queue take NAME FILE` takes before it opens FILE. With a folder that is missing, each try uses a
delivery, until the queue answers "no item ready" (exit 1).
--control makes the folder, and peeks.
"""

import os
import subprocess

from tests.bugs import rig

node = rig.Node(128, **rig.LEAN)
queue = node.client().queue("q")
queue.put(b"1")
if rig.CONTROL:
    os.mkdir("/dev/shm/out")
codes = [
    subprocess.call(
        [
            rig.BINARY,
            "queue",
            "take",
            "-a",
            node.address,
            "q",
            "/dev/shm/out/item",
            *["--peek"] * rig.CONTROL,
        ]
    )
    for _ in range(12)
]
stats = queue.stats()
rig.verdict(
    stats["set_aside"] > 0,
    f"exit codes {codes}; ready {stats['ready']}, set aside {stats['set_aside']}",
)
