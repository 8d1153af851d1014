"""One host of weights.sh, for Mooncake Store. Host 1 puts the model in parts, in order. The others
hold the store, and each reads every part as soon as it is there.

    mooncake_weights.py HOST START MODEL_MIB COPIES PART_KIB
"""

import ctypes
import json
import mmap
import os
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from servers import MOONCAKE_ENVIRONMENT

os.environ.update(MOONCAKE_ENVIRONMENT)

from mooncake.store import MooncakeDistributedStore, ReplicateConfig  # type: ignore[import-not-found]
from mooncake_driver import check

LONGEST = 16  # Seconds. Every host's part of the store must last until all have read.

host, start, mib, copies, part_kib = map(int, sys.argv[1:])
size, part = mib << 20, part_kib << 10
model = random.Random(start).randbytes(size // 16 + 1)
model = (model * 16)[:size]
memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
memory[:] = model if host == 1 else bytes(size)
base = ctypes.addressof(ctypes.c_char.from_buffer(memory))
store = MooncakeDistributedStore()
segment = 0 if host == 1 else size
check(store.setup(f"127.0.1.{host}", "P2PHANDSHAKE", segment, 1 << 20, "tcp", "", "127.0.0.1:7100"))
check(store.register_buffer(base, size))
config = ReplicateConfig()
config.replica_num = copies


def put(at: int) -> None:
    check(store.put_from(f"{start}/{at}", base + at, part, config))


def get(at: int) -> None:
    while store.get_into(f"{start}/{at}", base + at, part) != part:
        if time.time() > start + LONGEST:
            raise TimeoutError(f"the part at {at} did not come")
        time.sleep(0.02)


move: Callable[[int], None] = put if host == 1 else get
time.sleep(start - time.time())
with ThreadPoolExecutor(4 if host == 1 else 16) as pool:
    [*pool.map(move, range(0, size, part))]
seconds = time.time() - start
time.sleep(max(start + LONGEST - time.time(), 0))
print(json.dumps({"seconds": seconds, "bad": int(memory[:] != model)}))
store.close()
