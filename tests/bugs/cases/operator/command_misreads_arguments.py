"""Four command lines exit 0 with the wrong result. Name cases to run only those. --control spells
each another way.
"""

import os
import subprocess
import sys
from pathlib import Path

from tests.bugs import rig

node = rig.Node(128, **rig.LEAN)
client = node.client()
wrong = []


def command(*words, **options):
    environment = os.environ | {"LEASEHOLD_ADDRESS": node.address}
    return subprocess.run(
        [rig.BINARY, *words], env=environment, capture_output=True, check=False, **options
    )


def judge(case, good, *words):
    if case in sys.argv or not any(w in sys.argv for w in ("empty", "plus", "weights", "append")):
        rig.say(case, "ok" if good else "WRONG", *words)
        wrong.extend([] if good else [case])


done = command(
    "put", "k", *(["--value", ""] if rig.CONTROL else ["--value="]), "--keep"
)  # --value="$EMPTY"
judge(
    "empty",
    done.returncode != 0 or client.get("k") == b"",
    "put k --value= --keep stored",
    client.get("k"),
    command("ls", "-l").stdout,
)

client.put_many({"a": b"1", "++": b"1"})
done = command("rm", *["--"] * rig.CONTROL, "a", "++")
judge(
    "plus",
    done.returncode != 0 or client.get("++") is None,
    "rm a ++ exited with",
    done.returncode,
    "and left",
    client.get("++"),
)

command("weights", "publish", "w", input=b"abc")
done = command("weights", "fetch", "w", "-" if rig.CONTROL else "/dev/stdout")
judge("weights", done.stdout == b"abc", "weights fetch w /dev/stdout gave", done.stdout)

client.put("k", b"abc")
with open("/dev/shm/out", "ab", buffering=0) as file:
    file.write(b"earlier ")
    subprocess.run(
        [rig.BINARY, "get", "-a", node.address, "k", "-" if rig.CONTROL else "/dev/fd/1"],
        stdout=file,
        check=False,
    )
text = Path("/dev/shm/out").read_bytes()
judge("append", text == b"earlier abc", "get k /dev/fd/1 >> FILE left", text)
rig.verdict(bool(wrong), f"wrong: {wrong}")
