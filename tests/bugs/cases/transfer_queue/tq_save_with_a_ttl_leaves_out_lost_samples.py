"""With a `ttl`, tq.save_checkpoint takes lost samples for expired ones, and succeeds without them.

A job keeps one copy of its samples, with a ttl of a day. A machine is lost seconds after the puts.
Reads of its samples say `lost`, and so the save must raise. It returns, its load returns too, and
those samples are then listed as ready and cannot be read. --control leaves the ttl out.
"""

# marks: open

from . import _tq  # isort: skip

import collections

import torch
import transfer_queue as tq

from tests.bugs import rig

KEYS = [str(number) for number in range(60)]


def fates():
    def fate(key):
        try:
            return "whole" if tq.kv_batch_get(key, "train")["x"].item() == int(key) else "wrong"
        except Exception as error:
            return getattr(error, "reason", None) or type(error).__name__

    return dict(collections.Counter(map(fate, KEYS)))


def main():
    folder, cluster = rig.folder(), rig.Cluster(4, 32, rejoin_wait="4s", **rig.LEAN)
    with _tq.job(cluster.addresses, copies=1, ttl=None if rig.CONTROL else "24h"):
        for key in KEYS:
            tq.kv_put(key, "train", {"x": torch.tensor(int(key))})
        held = [node.stats()["objects"] for node in cluster.nodes]
        if max(held) >= len(KEYS):
            rig.missed_moment("one node has every sample")
        cluster.nodes[held.index(max(held))].lose()
        cluster.until(lambda view: view["lost_single_partitions"], 40)
        cluster.settle()
        if "lost" not in (before := fates()):
            rig.missed_moment(f"no sample was lost: {before}")
        try:
            tq.save_checkpoint(f"{folder}/step 2")
        except Exception as error:
            return True, f"reads gave {before}, and the save raised {error}"
        tq.load_checkpoint(f"{folder}/step 2")
        listed = len(tq.kv_list("train")["train"])
        return False, f"reads gave {before}, yet save and load returned; {listed} listed, {fates()}"


rig.run(main)
