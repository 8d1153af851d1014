"""One node whose every object is leased: how soon does a release, or an expiry, give room?"""

import subprocess
import threading
import time
from time import monotonic as now

import leasehold as lh

from .recording import KiB, value

SIZE, TTL, SKEW = 256 * KiB, 1.5, 0.2


def measure(binary, transport):
    events = []
    node = subprocess.Popen(
        [
            binary,
            "serve",
            "--memory",
            "8MiB",
            "--listen",
            "127.0.0.1:0",
            "--threads",
            "2",
            "--socket-dir",
            "none",
            "--lease-ttl",
            f"{TTL}s",
            "--max-clock-skew",
            f"{SKEW}s",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    try:
        address = node.stdout.readline().split()[1]
        _trials(
            lh.Client(address, transport=transport),
            lh.Client(address, transport=transport),
            lambda **fields: events.append({"event": "squeeze", "transport": transport, **fields}),
        )
        return events
    finally:
        node.kill()
        node.wait()


def _trials(reader, writer, note):
    data = value(1, SIZE)
    writer.put("0", data)
    first = reader.lease("0")
    for i in range(1000):
        try:
            writer.put(f"kept/{i}", data, keep=True)
        except lh.Full:
            note(what="refused", stored=writer.contains(f"kept/{i}"), intact=first.read() == data)
            break
    first.release()

    def blocked_put(key, ended):
        writer.put(key, data, wait=5.0)
        ended.append(now())

    for i in range(150):
        leases, ended = [reader.lease(str(i)) for _ in range(1000 if i % 30 == 0 else 5)], []
        thread = threading.Thread(target=blocked_put, args=(str(i + 1), ended))
        thread.start()
        reader.release_many(leases[1:])
        reader.release(leases[1].token)  # a repeated release must not stand in for the last
        slept = now()
        time.sleep(0.004)
        overslept = now() - slept - 0.004  # a control: what a bare wake-up costs on this machine
        intact, released = leases[0].read() == data, now()
        leases[0].release()
        thread.join()
        note(what="release", delay=ended[0] - released, intact=intact, overslept=overslept)

    asked = now()
    reader.lease("150").abandon()
    granted, ended = now(), []
    thread = threading.Thread(target=blocked_put, args=("last", ended))
    thread.start()
    while now() < granted + TTL - 0.05:  # other readers keep the object busy
        reader.get("150")
        time.sleep(0.01)
    thread.join()
    note(what="expiry", early=asked + TTL - ended[0], late=ended[0] - (granted + TTL + SKEW))
