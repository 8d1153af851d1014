"""The manual of 3f245ef8 says that a queue's handle can be pickled, and the changelog names no
change to that. A program resumes from a checkpoint that holds one. Looks for a handle that loads
and then fails with an error that does not say why. --control pickles the handle with this release.
"""

# marks: open

import pickle

import leasehold
from tests.bugs import rig

# pickle.dumps(Client(ADDRESS).queue("job/rollouts", limit=1 << 30), 0), as 3f245ef8 gives it.
OLD = (
    b"ccopy_reg\n_reconstructor\np0\n(cleasehold\nQueue\np1\nc__builtin__\nobject\np2\nNtp3\nRp4\n"
    b"(dp5\nVclient\np6\ncleasehold\nClient\np7\n(VADDRESS\np8\nVauto\np9\nF10.0\nNNNI01\nNtp10\n"
    b"Rp11\nsVname\np12\nVjob/rollouts\np13\nsV_described\np14\n(g13\nI1073741824\nI10\ntp15\nsb."
)

node = rig.Node(16)
own = pickle.dumps(node.client().queue("job/rollouts", limit=1 << 30))
try:
    queue = pickle.loads(own if rig.CONTROL else OLD.replace(b"ADDRESS", node.address.encode()))
    queue.put(b"rollout")
    rig.verdict(queue.take().values != [b"rollout"], "the handle works")
except leasehold.Error as error:
    rig.verdict(False, f"it is refused: {error}")
except (AttributeError, IndexError, TypeError) as error:
    rig.verdict(True, repr(error))
