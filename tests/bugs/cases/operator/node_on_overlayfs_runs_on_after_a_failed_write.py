"""The disk under a running node's segment on overlayfs fails its pending writes. Looks for a node
that goes on serving. --control has the segment on the disk itself.
"""

from tests.bugs import rig

from ._overlay import Container

container = Container()
container.fail_the_pending_writes()
rig.verdict(not rig.until(lambda: not container.node.running, 20), container.node.tail(1))
