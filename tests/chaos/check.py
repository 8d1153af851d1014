"""Checks a folder of records. It imports nothing of Leasehold.

The folder has *.calls from clients, *.evictions with their marks from nodes, and *.faults and
*.violations from fault drivers. Keys are dealt into buckets on disk, so memory stays bounded.
"""

import marshal
import tempfile
import zlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .evictions import read_evictions
from .key_rules import KeyCheck
from .queue_rules import ITEM_PREFIX, check_item
from .record import Fault, Fields, Op, Violation, read_calls, read_lines
from .report import Tally
from .setting import Setting

_BUCKET_BYTES = 16 << 20
_CHUNK_OPS = 200_000


def read_faults(folder: Path) -> list[Fault]:
    faults = [Fault(**line) for path in folder.glob("*.faults") for line in read_lines(path)]
    return sorted(faults, key=lambda fault: fault.start)


def _deal(buckets: Sequence[Path], path: Path) -> list[Op]:
    """Deals one file's operations to the buckets, and gives its sweeps, which all of them need."""
    sweeps = []
    hands: dict[Path, list[Fields]] = defaultdict(list)

    def flush(chunk: int) -> None:
        for bucket, hand in hands.items():
            (bucket / f"{path.name}.{chunk}").write_bytes(marshal.dumps(hand))
        hands.clear()

    source = read_calls(path) if path.suffix == ".calls" else read_evictions(path)
    for count, fields in enumerate(source, 1):
        if fields["kind"] == "sweep":
            sweeps.append(Op(**fields))
        else:
            hands[buckets[zlib.crc32(fields["key"].encode()) % len(buckets)]].append(fields)
        if count % _CHUNK_OPS == 0:
            flush(count)
    flush(0)
    return sweeps


def _prefixes(key: str) -> Iterator[str]:
    """Clients sweep only prefixes that end in a slash."""
    end = 0
    while end := key.find("/", end) + 1:
        yield key[:end]


def _check_bucket(sweeps: dict[str, list[Op]], setting: Setting, bucket: Path) -> Tally:
    keys: dict[str, list[Op]] = defaultdict(list)
    for chunk in bucket.iterdir():
        for fields in marshal.loads(chunk.read_bytes()):
            keys[fields["key"]].append(Op(**fields))
        chunk.unlink()
    tally = Tally()
    for key, ops in keys.items():
        if key.startswith(ITEM_PREFIX):
            tally.add_violations(check_item(ops, setting))
            tally.add_key(ops, setting)
        elif any(op.kind != "evict" for op in ops):
            swept = [op for prefix in _prefixes(key) for op in sweeps.get(prefix, ())]
            checked = KeyCheck(ops + swept, setting).run()
            tally.add_violations(checked.violations)
            tally.causes.update(checked.causes)
            tally.add_key(ops, setting)
    return tally


def check(folder: Path, setting: Setting, jobs: int) -> Tally:
    paths = [*folder.glob("*.calls"), *folder.glob("*.evictions")]
    count = jobs + sum(path.stat().st_size for path in paths) // _BUCKET_BYTES
    total = Tally()
    with tempfile.TemporaryDirectory(dir=folder) as scratch, ProcessPoolExecutor(jobs) as pool:
        buckets = [Path(tempfile.mkdtemp(dir=scratch)) for _ in range(count)]
        sweeps: dict[str, list[Op]] = defaultdict(list)
        for found in pool.map(partial(_deal, buckets), paths):
            for sweep in found:
                sweeps[sweep.key].append(sweep)
        for tally in pool.map(partial(_check_bucket, sweeps, setting), buckets):
            total.merge(tally)
    for ops in sweeps.values():
        total.add_violations(KeyCheck(ops, setting).run().violations)
        total.add_key(ops, setting)
    for path in folder.glob("*.violations"):
        total.add_violations([Violation(**line) for line in read_lines(path)])
    if not total.counts["put", "ok"] or not total.counts["get", "ok"]:
        total.add_violations([Violation("service", "the record has no successful put and get")])
    return total
