"""The machine's firewall forwards one port to the node's, and `--advertise` of it is refused.

--control advertises the node's own port.
"""

import subprocess

import leasehold
from tests.bugs import rig

subprocess.run(["ip", "address", "add", "198.18.0.1/32", "dev", "lo"], check=True)
rig.nft("""table ip forwards { chain out {
 type nat hook output priority -100;
 tcp dport 8400 dnat to 198.18.0.1:7400
}
}""")
node = rig.Node(
    16,
    wait=False,
    listen="0.0.0.0:7400",
    advertise=f"198.18.0.1:{7400 if rig.CONTROL else 8400}",
    allow_unauthenticated="true",
)
if not node.is_ready():
    rig.verdict(True, node.tail())
client = leasehold.Client("198.18.0.1:8400", transport="tcp")
client.put("key", b"value")
rig.verdict(client.get("key") != b"value", "it serves through the forwarded port")
