"""A rank of a gloo group takes, and is interrupted as it waits for the other, which stays alive.
Looks for its process not ending. --control has it exit before it takes.
"""

# marks: open

import signal
import sys

import leasehold
from tests.bugs import rig


def rank(address, folder, number):
    import torch.distributed as dist

    def begin_and_interrupt(*arguments, **options):
        dist.all_reduce = all_reduce
        exchange = all_reduce(*arguments, **options)
        signal.setitimer(signal.ITIMER_REAL, 0.5)
        return exchange

    dist.init_process_group("gloo", f"file://{folder}/meet", rank=int(number), world_size=2)
    if number == "1":
        sys.stdin.read()
        return
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    all_reduce, dist.all_reduce = dist.all_reduce, begin_and_interrupt
    try:
        if not rig.CONTROL:
            leasehold.Client(address).queue("q").take(1, wait=0, group=dist.group.WORLD)
    except KeyboardInterrupt:
        pass
    rig.say("ready")


def main():
    node, folder = rig.Node(16, **rig.LEAN), rig.folder()
    ranks = [rig.role("rank", node.address, folder, number) for number in range(2)]
    rig.ready(ranks[0])
    ended = rig.until(lambda: ranks[0].poll() is not None, 10)
    return ended, f"its process had ended 10 s after the call: {bool(ended)}"


rig.run(main, {"rank": rank})
