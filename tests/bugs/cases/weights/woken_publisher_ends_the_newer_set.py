"""A publisher that was taken for dead wakes, fails, and its `ttl` then ends the winner's set.

Only the command line is used. Publisher A (--ttl 12s) is paused as it writes. B publishes with
--ttl 1h and succeeds. A wakes, and fails as documented. 12 s after A began, B's weights are
gone.
--control kills A instead of waking it.
"""

import os
import signal
import subprocess
import time

import leasehold
from tests.bugs import rig


def main():
    addresses, folder = rig.up(3, 256), rig.folder()
    c = leasehold.Client(addresses)

    def command(*words):
        return [rig.BINARY, "weights", *words, "--address", addresses]

    sent = os.urandom(rig.MiB)
    for name, data in (("a", bytes(128 * rig.MiB)), ("b", sent)):
        with open(f"{folder}/{name}", "wb") as file:
            file.write(data)

    def fetch():
        done = subprocess.run(command("fetch", "policy", "-"), capture_output=True, check=False)
        return (
            "B's weights"
            if done.stdout == sent
            else f"exit {done.returncode}: {done.stderr.decode().strip()}"
        )

    a = rig.spawn(
        *command("publish", "policy", f"{folder}/a", "--ttl", "12s"),
        stderr=subprocess.PIPE,
        text=True,
    )
    if c.get("policy/.after/0", wait=20) is None:
        raise RuntimeError("A did not begin")
    rig.pause(a.pid)
    began = time.monotonic()
    if c.contains("policy"):
        rig.missed_moment("A was paused too late")
    b = subprocess.run(
        command("publish", "policy", f"{folder}/b", "--ttl", "1h"),
        check=True,
        capture_output=True,
        text=True,
    )
    rig.say("B published version", b.stdout.strip())
    a.kill() if rig.CONTROL else a.send_signal(signal.SIGCONT)
    rig.say("A ended with", a.wait(30), a.stderr.read().strip())
    if (first := fetch()) != "B's weights":
        raise RuntimeError(first)
    time.sleep(began + 15 - time.monotonic())
    last = fetch()
    return last == "B's weights", f"15 s into B's ttl of 1 h, a fetch gives {last}"


rig.run(main)
