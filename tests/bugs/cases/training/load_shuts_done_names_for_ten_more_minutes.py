"""A job names its items by their prompts, and comes to each again after 15 minutes. In between it
is saved and loaded. Looks for puts of the second pass that store nothing. The node's clock is
stepped, so as not to wait. --control leaves the load out.
"""

import time

from tests.bugs import rig

COUNT = 100
clock, folder = rig.Clock(), rig.folder()
node = rig.Node(64, clock=clock)


def one_pass():
    queue = node.client().queue("job/groups")
    for prompt in range(COUNT):
        queue.put_many([b"a", b"b"], item=f"{prompt}", part=["tokens", "reward"], parts=2)
    return sum(queue.take(COUNT, at_least=COUNT, wait=1).done())


if one_pass() != COUNT:
    rig.setup_failed("the first pass lost items")
clock.step(9 * 60)
node.client().save("job/", folder)
if not rig.CONTROL:
    node.client().load(folder, replace=True)
clock.step(6 * 60)
time.sleep(8)
got = one_pass()
rig.verdict(got != COUNT, f"{got} of {COUNT} items of the second pass were delivered")
