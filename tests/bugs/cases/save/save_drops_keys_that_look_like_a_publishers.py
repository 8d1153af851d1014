"""A job with no weights keeps keys with a ttl, whose names have /.call/, /.after/ or /.came/. Looks
for keys that a save and a load lose. --control leaves out the dots.
"""

from tests.bugs import rig

c, other, folder = rig.Node(64).client(), rig.Node(64).client(), rig.folder()
dot = "" if rig.CONTROL else "."
values = {f"job/env/{dot}{end}": b"state" for end in ("call/search", "after/7", "came/3")}
c.put_many(values, keep=True, ttl=3600)
saved = c.save("job/", folder)
other.load(folder)
after = rig.tally(other, values)
rig.verdict(after["right"] < len(values), f"{dict(after)}; save gave {saved}")
