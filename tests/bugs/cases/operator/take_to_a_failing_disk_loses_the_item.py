"""`leasehold queue take NAME FILE` and `leasehold get KEY FILE` write to a local disk whose writes
fail. Looks for an exit with 0, after which neither the cluster nor the file has the value.
--control leaves the disk sound.
"""

import os
import subprocess
from pathlib import Path

from tests.bugs import rig

from ._disk import Disk

disk, node, value = Disk(), rig.Node(64, **rig.LEAN), os.urandom(4 * rig.MiB)
c = node.client()
c.queue("q").put(value)
c.put("k", value, reads=1)
earlier = Path(disk.path, "earlier")  # So that the file system has its own blocks.
earlier.write_bytes(value)
disk.write_back(earlier)
lost = []
for words, is_stored in (
    (["queue", "take", "q"], lambda: c.queue("q").stats()["ready"]),
    (["get", "k"], lambda: c.contains("k")),
):
    file = Path(disk.path, words[0])
    rig.CONTROL or disk.fail()
    code = subprocess.run([rig.BINARY, *words, file, "-a", node.address], check=False).returncode
    error = file.exists() and disk.write_back(file)
    disk.mend()
    file.exists() and disk.uncache(file)
    whole = rig.until(file.read_bytes, 2) == value
    rig.say(f"{words}: exit {code}, the disk said {error}, whole {whole}, stored {is_stored()}")
    if not whole and not is_stored():
        lost.append(f"{' '.join(words)} (exit {code})")
rig.verdict(lost, f"in neither the cluster nor the file: {lost}")
