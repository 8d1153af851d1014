"""Node A of two is down, and a reader consumes 200 objects from B. B is restarted on its segment,
and its machine is lost 3 s later. A returns. The reader is alive, and never saw another copy up,
but is given the 200 again. --control: B is not restarted.
"""

# marks: open, racing

import time

from tests.bugs import rig

cluster = rig.Cluster(2, 32, rejoin_wait="1s", **rig.LEAN)
a, b = cluster.nodes
reader, keys = cluster.client(transport="tcp"), [f"rollout/{i}" for i in range(260)]
reader.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
a.kill()
time.sleep(1.5)
assert all(reader.get_many(keys[:200]))
time.sleep(1)
if not rig.CONTROL:
    b.stop()
    b.start()
for key in keys[200:230]:
    assert reader.get(key)
    time.sleep(0.1)
b.lose()
a.start(wait=False)
b.start(wait=False)
view = cluster.settle()
reader.contains("anything")  # It sees the new map.
time.sleep(3)
again = sum(each is not None for each in reader.get_many(keys[:200]))
rig.verdict(again, f"{again} of 200 were delivered again; {view['lost_partitions']} lost")
