"""500 keys share a hash. Looks for a page of a listing that has them all, though its limit is 10.
--control uses keys whose hashes differ.
"""

# marks: open

from tests.bugs import rig

from ._names import name

c = rig.Node(32, **rig.LEAN).client()
c.put_many({name(b"job/", n): b"x" for n in range(500)}, keep=True)
page = c.list("job/", limit=10)[0]
rig.verdict(len(page) > 64, f"a page of 10 has {len(page)} keys")
