"""A tensor whose storage is freed while a get_into waits is written after it was freed.
--control frees the storage once the call has ended.
"""

from tests.bugs import rig

PROGRAM = """
import contextlib, sys, threading, time, torch, leasehold
c = leasehold.Client(sys.argv[1])
tensor = torch.zeros(40 << 20, dtype=torch.uint8)
def get():
    with contextlib.suppress(leasehold.Error):
        c.get_into("key", tensor, wait=20)
def free():
    with contextlib.suppress(RuntimeError):
        tensor.untyped_storage().resize_(0)
reader = threading.Thread(target=get)
reader.start()
while c.stats()[0]["key_waiters"] == 0:
    time.sleep(0.01)
value = bytes(range(256)) * (160 << 10)
if sys.argv[2] == "False":
    free()
c.put("key", value)
reader.join()
free()
"""
node = rig.Node(256, segment=None)
code, out = rig.user_program(PROGRAM, node.address, rig.CONTROL)
if code is None or code > 0:
    rig.setup_failed(out)
rig.verdict(code != 0, f"the program ended with {code}")
