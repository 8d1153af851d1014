"""A job finishes its items, and restarts with those names. Looks for puts that store nothing.
--control clears the queue in between.
"""

# marks: open

from tests.bugs import rig

NAMES = [f"prompt-{number}" for number in range(8)]

node = rig.Node(16, **rig.LEAN)
first, second = (node.client().queue("job/rollouts") for _ in range(2))
first.put_many([b"first"] * len(NAMES), item=NAMES)
first.take(len(NAMES), at_least=len(NAMES), wait=30).done()
if rig.CONTROL:
    second.clear()
stored = sum(second.put_many([b"second"] * len(NAMES), item=NAMES))
rig.verdict(stored < len(NAMES), f"{stored} of {len(NAMES)} puts were stored")
