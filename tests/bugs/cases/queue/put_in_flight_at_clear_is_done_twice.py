"""One put is delivered and done twice, if a clear() comes while its writer waits for the answer.

A sampler's replies are dropped for about a second. Its put has landed, and a trainer takes the
item, finishes it, and clears the queue at the end of its step. That removes the receipt. The
sampler's standby then becomes a new item. --control leaves out the clear.
"""

import os
import time

import leasehold
from tests.bugs import rig

GROUP = 6000


def sampler(addresses):
    queue = leasehold.Client(addresses, transport="tcp").queue("job/rollouts")
    queue.stats()
    print("ready", flush=True)
    input()
    queue.put(b"the one rollout")
    print("acknowledged", flush=True)


def main():
    rig.needs_root()
    addresses = rig.Cluster(3, 64).addresses
    queue = leasehold.Client(addresses).queue("job/rollouts")
    writer = rig.role("sampler", addresses, group=GROUP)
    rig.ready(writer)
    ports = ",".join(
        line.split()[3].rsplit(":", 1)[1]
        for line in os.popen("ss -Htnp")
        if f"pid={writer.pid}," in line
    )
    rig.nft(f"""table inet cut {{ chain out {{ type filter hook output priority 0;
        tcp dport {{ {ports} }} drop
        meta skgid {GROUP} tcp flags syn drop
    }}
    }}""")
    rig.tell(writer)
    dones = 0
    for step in range(2):
        with queue.take(8, wait=4) as batch:
            done = batch.done()
            rig.say(f"step {step}:", batch.values, "redelivered", batch.redelivered, "done", done)
            dones += sum(done)
        if step == 0:
            if not done:
                rig.missed_moment("the put did not land")
            if not rig.CONTROL:
                queue.clear()
            time.sleep(0.2)
            rig.nft("delete table inet cut")
            rig.say("the put:", rig.hear(writer, 15))
    return dones == 1, f"one put gave {dones} successful done() calls"


rig.run(main, {"sampler": sampler})
