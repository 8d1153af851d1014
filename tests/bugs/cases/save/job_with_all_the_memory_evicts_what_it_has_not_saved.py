"""A job of plain keys has nearly all of a node, and is at 70% of its limit. While a save stalls for
2 s, it overwrites 4 of each 7. Looks for untouched keys that are gone, and for puts that fail.
--control overwrites just after the save.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from tests.bugs import rig

node = rig.Node(112, **rig.FEW_THREADS)
c, writer, pool = node.client(), node.client(timeout=60), ThreadPoolExecutor(1)
c.create_job("job/", limit=100 * rig.MiB)
cold = {key: rig.padded(key, 256 * rig.KiB) for key in (f"job/cold/{n}" for n in range(120))}
hot, writes = [f"job/hot/{n}" for n in range(160)], []
c.put_many(cold)
rig.fill(c, hot, bytes(256 * rig.KiB))


def step(*_):
    if not writes:
        writes.append(pool.submit(rig.fill, writer, hot, b"n" * 256 * rig.KiB, batch=1))
        wait(writes, 2)


c.save("job/", rig.folder(), progress=None if rig.CONTROL else step)
step()
failed, there = writes[0].result(), rig.tally(c, cold)
rig.verdict(failed or there["right"] < len(cold), f"{failed} puts failed; {dict(there)}")
