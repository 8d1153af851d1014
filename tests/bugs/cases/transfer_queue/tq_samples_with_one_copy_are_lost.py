"""A job keeps one copy of its samples, and a machine goes for good. Each sample must read whole or
raise, a save must be refused, and clears and both kinds of load must go on.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

import leasehold
from tests.bugs import rig

KEYS = [str(number) for number in range(60)]


def fates():
    def fate(key):
        try:
            return "whole" if tq.kv_batch_get(key, "train")["x"].item() == int(key) else "wrong"
        except leasehold.Unavailable as error:
            return error.reason

    return {*map(fate, KEYS)}


def main():
    folder, cluster = rig.folder(), rig.Cluster(3, 32, rejoin_wait="4s", **rig.LEAN)
    with _tq.job(cluster.addresses, copies=1):
        for key in KEYS:
            tq.kv_put(key, "train", {"x": torch.tensor(int(key))})
        held = [node.stats()["objects"] for node in cluster.nodes]
        tq.save_checkpoint(f"{folder}/copy")
        tq.save_checkpoint(f"{folder}/in place", include_storage=False)
        cluster.nodes[held.index(max(held))].lose()
        cluster.until(lambda view: view["lost_single_partitions"], 40)
        cluster.settle()
        seen = {"copies": sum(held) == len(KEYS), "reads": fates() - {"whole"} == {"lost"}}
        try:
            tq.save_checkpoint(f"{folder}/copy")
            seen["refused"] = False
        except Exception as error:
            seen["refused"] = "no longer has" in str(error)
        tq.load_checkpoint(f"{folder}/in place")
        seen["in place"] = fates() - {"whole"} == {"lost"}
        tq.kv_clear(KEYS, "train")
        seen["cleared"] = not [each for each in cluster.c.scan() if "/@" in each.key]
        tq.load_checkpoint(f"{folder}/copy")
        seen["loaded"] = fates() == {"whole"}
    return all(seen.values()), f"{seen}, with {held} objects"


rig.run(main)
