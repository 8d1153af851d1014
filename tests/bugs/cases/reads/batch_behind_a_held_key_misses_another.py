"""get_many(wait=8) wants two keys. Another reader holds the first, of reads=1, for 6 s and gives it
back. The second is stored from 2 s to 5 s, and the batch misses it. --control: nobody holds
the first.
"""

import threading

from tests.bugs import rig

node = rig.Node(64)
other = node.client()
other.put("rollout", b"value", reads=1)
if not rig.CONTROL:
    threading.Timer(6, other.lease("rollout").release_unread).start()
threading.Timer(2, lambda: other.put("signal", b"value", ttl=3)).start()
got = node.client().get_many(["rollout", "signal"], wait=8, return_exceptions=True)
rig.verdict(got[1] != b"value", f"the batch gave {got}")
