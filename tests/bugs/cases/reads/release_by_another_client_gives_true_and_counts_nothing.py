"""Three readers each lease and read a reads=1 value, and have another client release their tokens.
Each release gives True, which says that the read has counted, and the value is still there. In the
control, each reader's own client releases the token.
"""

import leasehold
from tests.bugs import rig

node = rig.Node(32, **rig.LEAN)
other = node.client()
other.put("key", b"rollout", reads=1)
readers = [node.client() for _ in range(3)]
leases = [reader.lease("key") for reader in readers]
said = []
for lease in leases:
    lease.read()
for reader, lease in zip(readers, leases, strict=True):
    try:
        said.append((reader if rig.CONTROL else other).release(lease.token))
    except leasehold.Error as error:
        said.append(type(error).__name__)
stays = other.contains("key")
rig.verdict(said.count(True) > 1, f"the releases gave {said}; the key stays: {stays}")
