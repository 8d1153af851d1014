"""A node's clock steps back a minute, once. Later its watch of etcd ends, here since the editor is
restarted and the seat moves, or with --etcd-restart since etcd restarts. From then on SIGTERM
does not end the node for the length of the step, and it keeps its segment locked, so a rolling
restart stops there. --control: no step.
"""

import signal
import sys
import time

from tests.bugs import rig

k = rig.Cluster(2, 32, each=lambda i: {"clock": rig.Clock()})
editor, other = sorted(k.nodes, key=lambda node: not node.stats()["cluster"]["editor"])
other.clock.step(0 if rig.CONTROL else -60)
time.sleep(1)
if "--etcd-restart" in sys.argv:
    k.etcd.kill()
    k.etcd.start()
else:
    editor.stop()
    editor.start()
k.settle()
began = time.time()
other.send(signal.SIGTERM)
ended = rig.until(lambda: other.process.poll() is not None, 75)
took = time.time() - began
rig.verdict(took > 5, f"SIGTERM ended the node after {'' if ended else 'more than '}{took:.1f} s")
