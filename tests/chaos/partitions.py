"""A key's partition, by docs/reference/protocol.md."""

import ctypes
import re

PARTITIONS = 4096
_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
_xxh3.argtypes, _xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64


def partition_of(key: str) -> int:
    tag = re.match(r"[^{]*\{([^}]+)\}", key)
    hashed = (tag[1] if tag else key).encode()
    return int(_xxh3(hashed, len(hashed))) % PARTITIONS
