"""Many removals of one prefix have failed on a full table, and each has left its marker. Looks for
a removal of a part of that prefix which raises. --control has one failed removal.
"""

# marks: cores=2

from tests.bugs import rig

from ._failed_removals import client_after_failures, remove

c = client_after_failures(lambda part: "job/")
keys = sum(1 for _ in c.scan("job/7/"))
removed = remove(c, "job/7/")
rig.verdict(removed != keys or not keys, f"it removed {removed} of {keys} keys")
