"""An operator makes a save private with `chmod 600`. The job saves again, with the usual umask.
Looks for a save that other users can read. --control does not save again.
"""

# marks: open

import os
from pathlib import Path

from tests.bugs import rig

os.umask(0o022)
c, folder = rig.Node(16).client(), rig.folder()
c.put("job/1", b"private", keep=True)
c.save("job/", folder)
file = Path(folder, "leasehold.save")
file.chmod(0o600)
if not rig.CONTROL:
    c.save("job/", folder)
mode = file.stat().st_mode & 0o777
rig.verdict(mode & 0o077 != 0, f"its mode is {mode:o}")
