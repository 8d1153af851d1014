"""One page of a lone node's partition states is overwritten while it is stopped. Looks for a node
that does not start, for keys that are gone after `recover`, and for versions that fall.
--control changes no page.
"""

import subprocess

from tests.bugs import rig

PAGE = 4096

node = rig.Node(8, **rig.LEAN)
kept = {f"key/{n}": b"value %d" % n for n in range(4000)}
before = node.client().put_many(kept, keep=True)
node.stop()
with open(node.segment, "r+b") as file:
    file.seek(10 * PAGE)
    file.write(b"" if rig.CONTROL else b"\x17" * PAGE)
if not node.start(wait=False).is_ready():
    rig.verdict(True, f"it does not start: {node.tail(1)}")
subprocess.run([rig.BINARY, "recover", "-a", node.address], capture_output=True, check=False)
counts = rig.tally(client := node.client(), kept)
after = client.put_many(kept, keep=True)
fell = sum(new <= old for old, new in zip(before, after, strict=True))
rig.verdict(counts["right"] < len(kept) or fell, f"{dict(counts)}; {fell} versions fell")
