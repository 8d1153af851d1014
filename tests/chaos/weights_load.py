"""Publishers and samplers of one set of weights, which is recorded as one kept key's value."""

import random
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from leasehold import Unavailable, weights

from . import values
from .record import Fields

if TYPE_CHECKING:
    from .workload import Load

_TENSORS = 9


def _joined(fetched: Any) -> Fields:
    if fetched is None:
        return {"status": "miss"}
    data = b"".join(fetched.state[str(n)].tobytes() for n in range(_TENSORS))
    return values.identify(data) | {"version": fetched.version}


def _publish(load: "Load", name: str, size: int) -> None:
    number = load.writer.next_number()
    parts = np.array_split(np.frombuffer(values.make(number, size), np.uint8), _TENSORS)
    state = {str(n): part for n, part in enumerate(parts)}
    load.writer.record(
        "put",
        [(name, {"value": number, "size": size, "keep": True, "spread": True})],
        lambda: [weights.publish(load.writer.client, name, state, wait=1)],
        lambda version: {"status": "ok", "version": version},
    )


def publish_and_fetch(load: "Load", rng: random.Random) -> None:
    name = f"{load.group}/policy"

    def fetch() -> Sequence[Any]:
        """A set that has lost a shard is a miss, so it needs a counted loss, and must last."""
        try:
            return [weights.fetch(load.writer.client, name)]
        except Unavailable as error:
            if "lost a shard" not in str(error):
                raise
            return [None]

    for _ in load.paced(4):
        if rng.random() < 0.15:
            _publish(load, name, rng.randint(1 << 20, values.MAX_SIZE))
        else:
            load.writer.record("get", [(name, {"spread": True})], fetch, _joined)
