"""After a node has paused for 0.4 s, with no failover, a taker that met the pause misses its items
for 4 s.
--control: no pause.
"""

# marks: cores=2

import threading
import time

from tests.bugs import rig

cluster = rig.Cluster(3, 64, threads=2)
sampler, trainer = (cluster.client_on(host).queue("job/rollouts") for host in (0, 1))
trainer.take()
epoch = cluster.view()["epoch"]
times = [time.monotonic()]


def resume():
    cluster.nodes[0].resume()
    times.append(time.monotonic())


if not rig.CONTROL:
    cluster.nodes[0].pause()
    threading.Timer(0.4, resume).start()
trainer.take()
time.sleep(0.4)
sampler.put_many([b"rollout"] * 10)
began, empty = time.monotonic(), 0
for wait in (0, 2, 10):
    if trainer.take(10, wait=wait):
        break
    empty += 1
    rig.say(f"take(wait={wait}) was empty, with", sampler.stats()["ready"], "ready")
took = time.monotonic() - began
if cluster.view()["epoch"] != epoch:
    paused = times[-1] - times[0]
    (rig.missed_moment if paused > 0.5 else rig.setup_failed)(f"a failover after {paused:.2f} s")
rig.verdict(empty != 0, f"{empty} empty takes; the items came after {took:.2f} s")
