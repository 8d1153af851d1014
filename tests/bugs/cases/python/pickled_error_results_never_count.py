"""A batch error that crosses a process boundary (any process pool) keeps its `results` but not the
means to count them, so the values in it are handed over and then delivered again. No fault.
--control uses `results` in the worker.
"""

import multiprocessing
import time
import warnings

import numpy as np

import leasehold
from leasehold import tensors
from tests.bugs import rig

warnings.simplefilter("ignore", DeprecationWarning)
KEYS = [f"rollout/{i}" for i in range(50)]


def load(client):
    try:
        return tensors.get_many(client, [*KEYS, "other"])
    except leasehold.Error as error:
        if rig.CONTROL:
            return error.results
        raise


node = rig.Node(256, segment=None)
with leasehold.Client(node.address) as c, multiprocessing.get_context("fork").Pool(1) as pool:
    tensors.put_many(c, {key: np.arange(100) for key in KEYS}, reads=1)
    c.put("other", b"not a tensor")
    try:
        values = pool.apply(load, [c])
    except leasehold.Error as error:
        values = error.results or []
    handed = [
        key for key, value in zip(KEYS, values, strict=False) if isinstance(value, np.ndarray)
    ]
    time.sleep(0.5)
    again = sum(value is not None for value in c.get_many(handed))
rig.verdict(
    again, f"{again} of {len(handed)} reads=1 values that were handed over were delivered again"
)
