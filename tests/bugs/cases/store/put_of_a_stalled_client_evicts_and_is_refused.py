"""A large put's client is paused for 1.5 s just as both copies promise it room. Meanwhile a reader
leases the victims on one copy. Looks for a put that is then refused, and has evicted on the other.
--control: the reader leases them before the put.
"""

import signal
import threading
import time

import leasehold
from tests.bugs import rig
from tests.bugs.rig import MiB

KEY, PLAIN = b"{t}the large put", [f"{{t}}{n}" for n in range(28)]


def writer(address):
    client = leasehold.Client(address, transport="tcp", timeout=60)
    rig.say("ready")
    input()
    raise SystemExit(3 if rig.fill(client, [KEY], bytes(24 * MiB)) else 0)


def main():
    proxies, both_asked, paused = [], threading.Barrier(2), threading.Event()

    def behind_proxy(_number):
        listen = rig.free_address()
        proxies.append(rig.Proxy(listen))
        return {"listen": listen, "advertise": proxies[-1].address}

    def pause_writer(data):
        if KEY in data and not paused.is_set():
            both_asked.wait()
            process.send_signal(signal.SIGSTOP)
            paused.set()

    cluster = rig.Cluster(2, 32, each=behind_proxy, suspect_after="1m", **rig.LEAN)
    cluster.c.put_many(dict.fromkeys(PLAIN, bytes(MiB)))
    leases = cluster.c.lease_many(PLAIN) if rig.CONTROL else []
    process = rig.role("writer", proxies[0].address)
    rig.ready(process)
    for proxy in proxies:
        proxy.on_request = pause_writer
    rig.tell(process, "go")
    if not paused.wait(60):
        rig.setup_failed("the put asked for no room")
    time.sleep(1.5)
    leases = leases or cluster.c.lease_many(PLAIN)
    rig.say([each["leased_bytes"] // MiB for each in cluster.stats()], "MiB are leased")
    process.send_signal(signal.SIGCONT)
    if process.wait(90) != 3 or not all(leases):
        rig.setup_failed("the put was not refused")
    evicted = sum(each["evictions"] for each in cluster.stats())
    return not evicted, f"the put was refused, and had evicted {evicted} objects"


rig.run(main, {"writer": writer})
