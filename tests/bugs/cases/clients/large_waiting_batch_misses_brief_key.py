"""A large waiting batch looks again only after a round whose length
grows with its size, and so misses a key that is there for less.

The batch has 4,000 keys. Ten of them come 0.1 s apart, each with a ttl of 0.2 s.
--control waits for only those ten.
"""

from tests.bugs import brief_keys, rig

brief_keys.run(before=0, after=0 if rig.CONTROL else 3990, ttl=0.2)
