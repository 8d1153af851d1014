"""While a name server is silent, a client that resolves a name ignores its `timeout` and its other
seeds.

The case has a name server of its own, which never answers. --control has none, so that each
question is refused at once.
"""

import socket
import subprocess
import time
from pathlib import Path

import leasehold as lh
from tests.bugs import rig

NAMED = "cache.leasehold.test:7400"

settings = Path(rig.folder(), "resolv.conf")
settings.write_text("nameserver 127.0.0.1\noptions timeout:6 attempts:1\n")
subprocess.run(["mount", "--bind", settings, "/etc/resolv.conf"], check=True)
name_server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
if not rig.CONTROL:
    name_server.bind(("127.0.0.1", 53))
node = rig.Node(16, **rig.LEAN)


def attempt(seeds, timeout):
    began = time.monotonic()
    try:
        with lh.Client(seeds, timeout=timeout) as client:
            answer = client.contains("key")
    except lh.Unavailable as error:
        answer = error
    return answer, time.monotonic() - began


failure, alone = attempt(NAMED, 1)
answer, beside = attempt(f"{NAMED},{node.address}", 3)
rig.say(failure)
rig.verdict(
    alone > 3 or "resolve" not in str(failure) or answer is not False or beside > 3,
    f"a timeout of 1 s took {alone:.1f} s; with a second seed, {answer!r} took {beside:.1f} s",
)
