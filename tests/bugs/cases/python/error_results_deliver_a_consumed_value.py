"""A batch raises. Another reader consumes its reads=1 values, and the keys are put again. The
error's `results` then gives the consumed values a second time. --control: the keys are not put
again.
"""

import time

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(3, 32, **rig.FEW_THREADS)
a, b, producer = cluster.client(), cluster.client(), cluster.client()
keys = [f"slot/{i}" for i in range(50)]
producer.put_many({k: b"first " + k.encode() for k in keys}, reads=1)
try:
    a.get_many([*keys, "x" * 2000])  # Any one key that fails will do.
    rig.setup_failed("it did not raise")
except lh.Error as e:
    error = e
had = b.get_many(keys)
if not (all(had)):
    rig.setup_failed("the batch used up reads")
time.sleep(0.2)
if not rig.CONTROL:
    producer.put_many(dict.fromkeys(keys, b"second"), reads=1)
twice = sum(x == y for x, y in zip(had, error.results, strict=False))
rig.verdict(twice, f"{twice} of {len(keys)} reads=1 values reached both readers")
