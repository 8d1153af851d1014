"""Saves a few keys while they are put in turn. A save is recorded as a get of each of them.

It reads the file as docs/reference/formats.md describes it.
"""

import itertools
import random
import struct
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING

from . import values
from .record import Fields

if TYPE_CHECKING:
    from .workload import Load

_KEYS = 12
_ENTRY = struct.Struct("<QQI?IqHH")


def _read(folder: str) -> dict[str, Fields]:
    data = Path(folder, "leasehold.save").read_bytes()

    def number_at(at: int, size: int = 4) -> int:
        return int.from_bytes(data[at : at + size], "little")

    at = number_at(20, 8)
    at += 4 + number_at(at)
    count, at = number_at(at), at + 4
    found = {}
    for _ in range(count):
        key_ends = at + 4 + number_at(at)
        offset, size, *_ = _ENTRY.unpack_from(data, key_ends)
        found[data[at + 4 : key_ends].decode()] = values.identify(data[offset : offset + size])
        at = key_ends + _ENTRY.size
    return found


def put_and_save(load: "Load", _: random.Random) -> None:
    prefix = f"{load.group}/saved/{load.slot}/"
    keys = [f"{prefix}{n}" for n in range(_KEYS)]
    replaced_by: dict[int, int] = {}  # Values that were both acknowledged. Later ones are higher.

    def put(key: str, number: int) -> bool:
        (answer,) = load.writer.record(
            "put",
            [(key, {"value": number, "size": 1024, "keep": True, "wait": 1})],
            lambda: [load.writer.client.put(key, values.make(number, 1024), keep=True, wait=1)],
            lambda version: {"status": "ok", "version": version},
        )
        return isinstance(answer, int)

    def put_in_turn() -> None:
        last: dict[str, int] = {}
        for key, _ in zip(itertools.cycle(keys), load.paced(200)):
            if put(key, number := load.writer.next_number()):
                replaced_by[last.get(key, -1)] = last[key] = number

    def save() -> Sequence[Fields | Exception]:
        load.writer.client.save(prefix, folder)
        found = _read(folder)
        own = [each["value"] for each in found.values() if each.get("value") in replaced_by]
        newest = max((each.get("value", 0) for each in found.values()), default=0)
        if any(replaced_by[number] < newest for number in own):
            return [ValueError("the save is of no one instant")] * len(keys)
        return [found.get(key, {"status": "miss"}) for key in keys]

    with ThreadPoolExecutor(1) as pool, tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        putting = pool.submit(put_in_turn)
        while not load.stop.wait(0.25):
            load.writer.record("get", [(key, {"spread": True}) for key in keys], save, dict)
        putting.result()
