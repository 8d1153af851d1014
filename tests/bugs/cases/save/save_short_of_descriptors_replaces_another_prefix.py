"""A process with one file descriptor to spare saves `b/` to a folder that has a sound save of `a/`.
Looks for the loss of that save. --control has descriptors enough.
"""

# marks: open

import contextlib
import os
import resource

import leasehold
from tests.bugs import rig

c, other, folder = rig.Node(16).client(), rig.Node(16).client(), rig.folder()
c.put_many({"a/1": b"precious", "b/1": b"other"}, keep=True)
c.save("a/", folder)
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
held = []
with contextlib.suppress(OSError):
    while not rig.CONTROL or not held:
        held.append(os.open("/dev/null", os.O_RDONLY))
os.close(held.pop())
try:
    outcome = c.save("b/", folder)
except leasehold.Error as error:
    outcome = repr(error)
for each in held:
    os.close(each)
prefix = other.load(folder)["prefix"]
rig.verdict(prefix != "a/", f"the folder has {prefix!r}, after {outcome}")
