"""`wipe` "refuses any other file", but deletes any empty one, and exits 0. --control gives the file
one byte.
"""

import os
import subprocess

from tests.bugs import rig

path = f"{rig.folder()}/job.lock"
with open(path, "w") as file:
    file.write("x" if rig.CONTROL else "")
code = subprocess.call([rig.BINARY, "wipe", path])
rig.verdict(
    not os.path.exists(path),
    f"wipe exited {code}, and the file is {'there' if os.path.exists(path) else 'gone'}",
)
