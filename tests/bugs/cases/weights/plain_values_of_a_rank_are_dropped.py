"""A publish succeeds on all ranks, and lacks a value that only a later rank gave.

Rank 0 gives its state dict, and rank 1 gives `{**state_dict, "kl_coef": 0.1}`. One is an
OrderedDict and the other a dict, so their keys are not merged, and `kl_coef` is not stored.
--control has rank 0 give a dict too.
"""

# marks: open

import collections
import json

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

from . import _ranks


def rank_main(addresses, _, rank):
    rank = int(rank)
    state = collections.OrderedDict(w=weights.Shard(np.ones(4), (8,), (4 * rank,)))
    state = {**state, "kl_coef": 0.1} if rank else dict(state) if rig.CONTROL else state
    c = leasehold.Client(addresses)
    try:
        rig.say(weights.publish(c, "policy", state, step=1, rank=rank, world_size=2, run="1"))
    except leasehold.InvalidArgument:
        rig.say(json.dumps("refused"))


def main():
    node = rig.Node(64, segment=None)
    if _ranks.reports(2, node.address) == ["refused"] * 2:
        return True, "refused"
    state = weights.fetch(node.client(), "policy").state
    return state.get("kl_coef") == 0.1, f"both ranks got a version, and the set has {[*state]}"


rig.run(main, {"rank": rank_main})
