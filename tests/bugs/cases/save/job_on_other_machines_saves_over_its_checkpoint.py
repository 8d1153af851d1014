"""A job starts again on a new node at another address, and saves before it has loaded. Looks for a
save that replaces the checkpoint. --control loads first.
"""

import leasehold
from tests.bugs import rig

first, folder = rig.Node(64).client(), rig.folder()
values = rig.keep_all(first, [f"job/{n}" for n in range(200)], rig.KiB)
first.save("job/", folder)

second = rig.Node(64).client()
if rig.CONTROL:
    second.load(folder)
second.put("job/step", b"0", keep=True)
try:
    saved = second.save("job/", folder)
except leasehold.Unavailable as error:
    saved = None
    rig.say(error)

third = rig.Node(64).client()
third.load(folder)
after = rig.tally(third, values)
rig.verdict(
    after["right"] < len(values) or (rig.CONTROL and not saved),
    f"the folder now gives {dict(after)}; save gave {saved}",
)
