"""Mooncake Store's half of bench/python_store.cc, which says how the two talk.

The address is `tcp:MASTER` for a client that moves bytes by TCP, or `shm:HOST:PORT` for
Mooncake's "dummy" client, which shares its buffer with a store process on the same host.
"""

import ctypes
import mmap
import os
import traceback
from collections.abc import Callable
from typing import Any

from mooncake.store import MooncakeDistributedStore, ReplicateConfig  # type: ignore[import-not-found]

BUFFER_SIZE = 160 << 20
MISS, FULL, FAILED = -1, -2, -3
OUTCOMES = {-704: MISS, -200: FULL}  # Mooncake's OBJECT_NOT_FOUND and NO_AVAILABLE_HANDLE.
LEASE_EXPIRED = -707

BatchCall = ctypes.CFUNCTYPE(None, ctypes.c_char_p, ctypes.POINTER(ctypes.c_int64))
store = MooncakeDistributedStore()
copies = ReplicateConfig()
copies.replica_num = int(os.environ.get("MOONCAKE_COPIES", "1"))
alive: list[object] = []  # What C++ holds pointers to.


class Driver(ctypes.Structure):
    _fields_ = (
        ("put", BatchCall),
        ("read", BatchCall),
        ("buffer", ctypes.c_void_p),
        ("buffer_size", ctypes.c_uint64),
    )


def put(keys: list[str], addresses: list[int], sizes: list[int], _: list[int]) -> list[int]:
    return list(store.batch_put_from(keys, addresses, sizes, copies))


def read(keys: list[str], addresses: list[int], sizes: list[int], deletes: list[int]) -> list[int]:
    results: list[int] = store.batch_get_into(keys, addresses, sizes)
    # With a short TTL, a lease can end during the copy. Its reader would try again.
    for _ in range(10):
        if LEASE_EXPIRED not in results:
            break
        for i, result in enumerate(results):
            if result == LEASE_EXPIRED:
                results[i] = store.get_into(keys[i], addresses[i], sizes[i])
    if any(deletes):
        store.batch_remove([key for key, gone in zip(keys, deletes, strict=True) if gone], True)
    return results


def exported(call: Callable[[list[str], list[int], list[int], list[int]], list[int]]) -> Any:
    def unpack(text: bytes, words: Any) -> None:
        try:
            keys = text.decode().split()
            n = len(keys)
            results = call(keys, words[:n], words[n : 2 * n], words[2 * n : 3 * n])
            for i, result in enumerate(results, n):
                words[i] = result if result >= 0 else OUTCOMES.get(result, FAILED)
        except Exception:  # ctypes would swallow it, and the batch would pass for done.
            traceback.print_exc()
            os._exit(1)

    alive.append(BatchCall(unpack))
    return alive[-1]


def check(code: int) -> None:
    if code != 0:
        raise RuntimeError(f"Mooncake answered {code}")


def connect_to_every_store(buffer: int) -> None:
    """Mooncake connects at the first transfer, which must not fall inside a measurement."""
    keys = [f"warm/{os.getpid()}/{i}" for i in range(256)]
    addresses = [buffer + 64 * i for i in range(256)]
    for call in (put, read):
        call(keys, addresses, [64] * 256, [1] * 256)


def attach(address: str, driver_address: int) -> None:
    transport, _, servers = address.partition(":")
    if transport == "shm":
        check(store.setup_dummy(BUFFER_SIZE, 1 << 20, servers))
        buffer = store.alloc_from_mem_pool(BUFFER_SIZE)
    else:
        check(store.setup("127.0.0.1", "P2PHANDSHAKE", 0, 1 << 20, "tcp", "", servers))
        alive.append(memory := mmap.mmap(-1, BUFFER_SIZE, flags=mmap.MAP_PRIVATE))
        buffer = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    check(store.register_buffer(buffer, BUFFER_SIZE))
    connect_to_every_store(buffer)
    driver = Driver.from_address(driver_address)
    driver.put, driver.read = exported(put), exported(read)
    driver.buffer, driver.buffer_size = buffer, BUFFER_SIZE
