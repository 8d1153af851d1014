"""A pickle of a client that was given `secret` holds it in plain text.
--control gives `secret_file`, of which only the path is pickled.
"""

# marks: open

import pickle
from pathlib import Path

import leasehold
from tests.bugs import rig

SECRET = "a secret that is long enough for any node"

path = Path(rig.folder(), "secret")
path.write_text(SECRET)
path.chmod(0o600)
node = rig.Node(16, segment=None, secret_file=path)
given = {"secret_file": path} if rig.CONTROL else {"secret": SECRET}
pickled = pickle.dumps(leasehold.Client(node.address, **given))
pickle.loads(pickled).put("key", b"value")
shown = SECRET.encode() in pickled
rig.verdict(shown, f"the pickle {'holds' if shown else 'does not hold'} the secret")
