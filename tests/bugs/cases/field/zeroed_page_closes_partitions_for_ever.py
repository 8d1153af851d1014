"""One page of a lone node's partition states turns to zeros while it is stopped. Looks for a node
that starts, and whose keys stay unreadable after `recover`. --control changes no page.
"""

# marks: open

import subprocess

from tests.bugs import rig

PAGE = 4096

node = rig.Node(8, **rig.LEAN)
kept = rig.keep_all(node.client(), [f"key/{n}" for n in range(4000)], 100)
node.stop()
good, refused = f"{rig.folder()}/segment", 0
subprocess.run(["cp", node.segment, good], check=True)
for page in range(3, 26):
    subprocess.run(["cp", good, node.segment], check=True)
    with open(node.segment, "r+b") as file:
        file.seek(page * PAGE)
        file.write(bytes(0 if rig.CONTROL else PAGE))
    if not node.start(wait=False).is_ready():
        refused += 1
        continue
    recover = [rig.BINARY, "recover", "-a", node.address]
    said = subprocess.run(recover, capture_output=True, check=False).stdout
    if (read := rig.tally(node.client(timeout=2), kept))["Unavailable"]:
        rig.verdict(True, f"page {page}: recover said {said.decode().strip()!r}; {dict(read)}")
    node.stop()
rig.verdict(False, f"{refused} starts were refused, and the others served their keys")
