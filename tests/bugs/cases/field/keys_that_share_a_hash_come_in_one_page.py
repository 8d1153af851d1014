"""500 keys share a hash. Looks for a page of a listing that has them all, though its limit is 10.
--control uses keys whose hashes differ.
"""

from tests.bugs import rig

from ._names import name

c = rig.Node(32, **rig.LEAN).client()
c.put_many({name(b"job/", n): b"x" for n in range(500)}, keep=True)
pages = [c.list("job/", limit=10)]
while pages[-1][1] is not None:
    c.remove(pages[-1][0][0].key)
    pages.append(c.list("job/", cursor=pages[-1][1], limit=10))
keys = [each.key for page in pages for each in page[0]]
longest = max(len(page[0]) for page in pages)
rig.verdict(
    longest > 10 or len(keys) != 500 or len(set(keys)) != 500,
    f"a page of 10 has {longest} keys, and all have {len(keys)}",
)
