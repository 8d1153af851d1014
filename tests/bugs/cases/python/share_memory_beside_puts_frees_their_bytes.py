"""One thread puts a tensor again and again, while another sends it to a process (`share_memory_`).
Nothing writes or resizes it. --control shares it before the puts begin.
"""

from tests.bugs import rig

PROGRAM = """
import sys, threading, time, torch, leasehold
from leasehold import tensors
torch.set_num_threads(1)
c = leasehold.Client(sys.argv[1])
end, bad, rounds = time.monotonic() + 5, [], 0
while time.monotonic() < end and not bad:
    t = torch.full((10_000_000,), 7.0)
    if sys.argv[2] == "True":
        t.share_memory_()
    shared = threading.Event()
    tensors.put(c, "w", t)
    def put():
        while not shared.is_set():
            try:
                tensors.put(c, "w", t)
            except leasehold.InvalidArgument:  # It moved between its encoding and the put.
                pass
            except Exception as e:
                bad.append(repr(e))
    thread = threading.Thread(target=put)
    thread.start()
    time.sleep(0.02 + rounds % 10 * 0.004)
    t.share_memory_()
    shared.set()
    thread.join()
    if not (tensors.get(c, "w") == 7).all():
        bad.append("other bytes were stored")
    rounds += 1
    print(rounds, bad, flush=True)
sys.exit(bool(bad))
"""

code, output = rig.user_program(PROGRAM, rig.Node(512, segment=None).address, rig.CONTROL)
rig.verdict(code != 0, f"exit code {code}; rounds and errors: {output.splitlines()[-1:]}")
