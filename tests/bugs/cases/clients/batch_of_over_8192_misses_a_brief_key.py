"""A batch watches 8,192 keys, and looks for the rest once a second. So it misses one of those that
is there for less.

The batch has 9,000 keys. Its last ten come 0.1 s apart, each with a ttl of 0.3 s.
--control waits for only those ten.
"""

from tests.bugs import brief_keys, rig

brief_keys.run(before=0 if rig.CONTROL else 8990, after=0, ttl=0.3)
