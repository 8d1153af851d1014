"""A stream finds one copy of its shards as it opens: the set is replaced just then, or a node has
died, whose copies are repaired later. Once the set has been replaced, one node is killed.
Looks for a stream that fails. --control kills no node then.
"""

from unittest import mock

import numpy as np

import leasehold
from leasehold import _native, weights
from tests.bugs import rig

cluster = rig.Cluster(4, 400, rejoin_wait="2s", **rig.LEAN)
hold_every_copy = _native.Snapshot.hold_every_copy
steps = []


def state(step):
    return {f"layer{i}": np.full(8 * rig.MiB, 16 * step + i, np.uint8) for i in range(12)}


def publish():
    steps.append(len(steps))
    weights.publish(cluster.c, "policy", state(steps[-1]), step=steps[-1])


def replace_first(snapshot):
    if len(steps) == 1:
        publish()
    return hold_every_copy(snapshot)


def kill_one():
    next(node for node in cluster.nodes if node.running).kill()


def read_through_a_death(stream, got, how):
    if not rig.CONTROL:
        kill_one()
    try:
        got.update(stream)
    except leasehold.Unavailable as error:
        rig.verdict(True, f"{how}, the stream raised: {error}")
    return all(np.array_equal(got[name], value) for name, value in state(stream.step).items())


publish()
with mock.patch.object(_native.Snapshot, "hold_every_copy", replace_first):
    replaced = weights.stream(cluster.client(), "policy")
whole = read_through_a_death(replaced, {}, "replaced as it opened")

cluster.nodes[0].running or cluster.nodes[0].start()
cluster.settle()
kill_one()
cluster.until(lambda view: view["copies_missing"])
degraded = weights.stream(cluster.client(), "policy")
cluster.settle()
first = dict([next(degraded)])
publish()
whole &= read_through_a_death(degraded, first, "opened before a repair")
rig.verdict(not whole, f"the streams gave all of their version: {whole}")
