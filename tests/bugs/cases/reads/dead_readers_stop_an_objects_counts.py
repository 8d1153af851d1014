"""4,096 readers of an object with more `reads` die between their counts and their word that they
have heard. Its last reads then never count. --control has one fewer die.
"""

# marks: cores=2

import struct

from tests.bugs import rig
from tests.bugs.rig import raw

DEAD, LEFT = 4095 if rig.CONTROL else 4096, 2
COUNT = 20

node = rig.Node(32, **rig.LEAN)
client = node.client(timeout=5)
client.put("key", b"weights", reads=DEAD + LEFT)
dying = raw.Connection(node.address)
for number in range(1, DEAD + 1):
    grant = dying.grant(b"key")
    token, version, reads_left_and_floor = grant[:32], grant[32:40], grant[72:84]
    verified = struct.pack("<QQ??B2x", 0, number, True, False, 0)
    status, _ = dying.call(
        COUNT, token + raw.text(b"key") + version + reads_left_and_floor + verified
    )
    assert status == 0, status
readers = [node.client(timeout=5) for _ in range(LEFT)]
assert all(reader.get("key") for reader in readers)
stays = client.contains("key")
rig.verdict(stays, f"after its last read, the object is {'still there' if stays else 'gone'}")
