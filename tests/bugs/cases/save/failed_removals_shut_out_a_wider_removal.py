"""A node's table is full. Removals of 400 prefixes fail, over a link that breaks whenever it sends
removes, and each leaves a marker. The link then mends. Looks for a removal of them all that fails,
or leaves anything. --control has few fail.
"""

# marks: cores=2

from tests.bugs import rig

from ._failed_removals import client_after_failures, remove

c = client_after_failures(lambda part: f"job/{part}/")
remove(c, "job/")
left = c.stats()[0]["objects"]
rig.verdict(left, f"{left} objects are left")
