"""In a queue with readers, one writer puts a part with `parts=2`, and another puts the second with
`parts=3`. Looks for a put that is accepted, and leaves the item unfinished, where the manual says
`InvalidArgument`. --control: the queue has no readers.
"""

# marks: open

import leasehold
from tests.bugs import rig

queue = rig.Node(64, **rig.LEAN).client().queue("q", readers=None if rig.CONTROL else ["train"])
queue.put(b"tokens", item="item", part="tokens", parts=2)
try:
    outcome = queue.put(b"reward", item="item", part="reward", parts=3)
except leasehold.InvalidArgument:
    outcome = "InvalidArgument"
unfinished = queue.stats()["unfinished"]
rig.verdict(outcome is True, f"the second put gave {outcome}, and {unfinished} item is unfinished")
