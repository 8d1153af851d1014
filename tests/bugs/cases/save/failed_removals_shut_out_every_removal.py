"""A node's table is full. A program repeats a remove_prefix over a link that breaks whenever it
sends its removes, so each try leaves a marker. The link then mends. Looks for a prefix that can no
longer be removed. --control makes few tries.
"""

# marks: cores=2

from tests.bugs import rig

from ._failed_removals import client_after_failures, remove

c = client_after_failures(lambda part: "job/")
remove(c, "job/")
left = c.stats()[0]["objects"]
rig.verdict(left, f"{left} objects are left")
