"""A client's clock steps back 20 s during a get from a node that is down. The call outlasts its
timeout of 2 s by the step.
--control: no step.
"""

import time

from tests.bugs import rig

node, reader = rig.Node(32), rig.Remote()
reader(f"c = lh.Client({node.address!r}, timeout=2); c.put('k', b'x')")
node.kill()
began = time.time()
reader.send("c.get('k')")
time.sleep(0.5)
reader.clock.step(0 if rig.CONTROL else -20)
answer = reader.answer(40)
took = time.time() - began
rig.verdict(took > 4, f"a get with timeout=2 took {took:.1f} s: {answer[:40]}")
