"""A handler that closes the client and raises leaves the kept values of the batch that it ends.

The batch gives its keys up for removal only after the client's last sweep.
--control closes the client after the call has raised.
"""

import contextlib
import signal
import time

from tests.bugs import rig


def main():
    node = rig.Node(16)
    client = node.client()

    def shut_down(*_):
        if not rig.CONTROL:
            client.close()
        raise KeyboardInterrupt

    signal.signal(signal.SIGALRM, shut_down)
    signal.setitimer(signal.ITIMER_REAL, 2)
    with contextlib.suppress(KeyboardInterrupt):
        client.put_many_under("job/", [bytes(rig.MiB)] * 20, keep=True, wait=60)
    client.close()
    time.sleep(1)
    if not node.stats()["puts"]:
        rig.missed_moment("nothing had been stored")
    left = node.client().remove_prefix("job/")
    return not left, f"{left} kept values were left, whose keys no one was given"


rig.run(main)
