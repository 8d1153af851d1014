"""Weights with a ttl leave their manifest, slot and verdict behind as kept objects, so a job that
uses ever new names leaks three keys for each. --control removes the name.
"""

import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

client = leasehold.Client(rig.Cluster(2, 32, **rig.LEAN).addresses)
weights.publish(client, "policy", {"w": np.ones(1000)}, ttl=1)
time.sleep(4)
if rig.CONTROL:
    weights.remove(client, "policy")
left = [info.key for info in client.scan("policy")]
rig.verdict(bool(left), f"{len(left)} keys outlast the ttl: {left}")
