"""A batch that waits for ten keys which come and go, among others that never come."""

import threading
import time

from tests.bugs import rig


def run(before: int, after: int, ttl: float) -> None:
    client = rig.Node(64, segment=None, **rig.FEW_THREADS).client()
    brief = [f"brief/{i}" for i in range(10)]
    never = [f"never/{i}" for i in range(before + after)]

    def put_each():
        for key in brief:
            time.sleep(0.1)
            client.put(key, b"1", ttl=ttl)

    threading.Thread(target=put_each).start()
    got = client.get_many(never[:before] + brief + never[before:], wait=2)
    missed = got[before : before + len(brief)].count(None)
    rig.verdict(missed, f"the batch missed {missed} of {len(brief)} keys that had appeared")
