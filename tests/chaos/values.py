"""Values whose every 8 consecutive bytes name the put that wrote them.

A value is a fixed random pad, XORed with its number repeated. So any range can be verified without
knowing which put to expect, and bytes that are torn or misplaced belong to no number.
"""

import math
import random

import numpy as np

from .record import Fields

MAX_SIZE = 5 << 20
_WORD = 8
_SPREAD = 0x9E3779B97F4A7C15  # Odd, so it has an inverse. Close numbers then differ in every byte.
_GATHER = pow(_SPREAD, -1, 1 << 64)
_PAD = np.frombuffer(random.Random(0).randbytes(MAX_SIZE), np.uint8)


def make(number: int, size: int) -> bytes:
    words = _PAD.view("<u8")[: -(-size // _WORD)] ^ np.uint64(number * _SPREAD % (1 << 64))
    return bytes(words.view(np.uint8)[:size].data)


def identify(data: bytes | bytearray | memoryview, offset: int = 0) -> Fields:
    """The result to record for `data`, read from `offset` of some value."""
    size = len(data)
    if size >= _WORD and offset + size <= MAX_SIZE:
        plain = (np.frombuffer(data, np.uint8) ^ _PAD[offset : offset + size]).tobytes()
        if plain[_WORD:] == plain[:-_WORD]:
            turn = -offset % _WORD
            word = int.from_bytes(plain[turn:_WORD] + plain[:turn], "little")
            return {"status": "ok", "value": word * _GATHER % (1 << 64), "size": size}
    return {"status": "corrupt", "size": size}


def rollout_size(rng: random.Random) -> int:
    """A size from the mix of the relay benchmark."""
    draw = rng.random()
    if draw < 0.3:
        return rng.randint(16, 512)
    median, sigma = (12 << 10, 1.0) if draw < 0.97 else (320 << 10, 0.8)
    return max(16, min(MAX_SIZE, int(rng.lognormvariate(math.log(median), sigma))))
