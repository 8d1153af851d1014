"""A program that ends normally dies of SIGSEGV if a daemon thread is in `decode=` or in a generator
argument.

A daemon thread prefetches with `tensors.get_many` or `get_many(keys, decode=zlib.decompress)`,
or writes with `put_many(generator)`, and the main thread returns. The control runs the same
Python code outside the client's call: it decodes afterwards, and makes a list of the generator
first.
"""

import collections
import concurrent.futures

from tests.bugs import rig

PROGRAM = """
import os, sys, threading, time, zlib
import leasehold, numpy
from leasehold import tensors
address, way, control = sys.argv[1], sys.argv[2], sys.argv[3] == "True"
c = leasehold.Client(address)
value = os.urandom(100) * 3000
c.put("packed", zlib.compress(value))
tensors.put(c, "arrays", {f"field{i}": numpy.ones(10) for i in range(20)})

def prefetch():
    while True:
        if control:
            [zlib.decompress(each) for each in c.get_many(["packed"] * 16)]
        else:
            c.get_many(["packed"] * 16, decode=zlib.decompress)

def load_tensors():
    keys = ["arrays"] * 1000
    while True:
        if control:
            [tensors.decode(each) for each in c.get_many(keys)]
        else:
            tensors.get_many(c, keys)

def write():
    while True:
        items = ((f"rollout/{i}", zlib.compress(value[:30000])) for i in range(64))
        c.put_many(list(items) if control else items)

threading.Thread(target=globals()[way], daemon=True).start()
time.sleep(0.2)
"""
node = rig.Node(256, segment=None)
runs, crashed = 20, 0
for way in ("load_tensors", "prefetch", "write"):
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        codes = collections.Counter(
            pool.map(
                lambda _: rig.user_program(PROGRAM, node.address, way, rig.CONTROL, timeout=10)[0],
                range(runs),
            )
        )
    print(way, "exit codes:", dict(codes))
    crashed += runs - codes[0]
rig.verdict(crashed, f"{crashed} of {3 * runs} programs crashed at exit")
