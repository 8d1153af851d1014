"""A trainer forks a worker while a thread of its own saves, and is then killed. The worker lives
on. Looks for later saves that are refused, though nothing is saving. --control forks before the
save.
"""

import subprocess

import leasehold
from tests.bugs import rig

TRAINER = """
import multiprocessing, sys, threading, time, leasehold
c, saving = leasehold.Client(sys.argv[1]), threading.Event()
worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=[600])
if sys.argv[3] == "True":
    worker.start()
slow = {"progress": lambda *_: (saving.set(), time.sleep(600))}
threading.Thread(target=c.save, args=["job/", sys.argv[2]], kwargs=slow).start()
saving.wait()
if sys.argv[3] != "True":
    worker.start()
print("ready", flush=True)
time.sleep(600)
"""

node, folder = rig.Node(64), rig.folder()
c = node.client()
rig.keep_all(c, [f"job/{n}" for n in range(100)], 1000)
trainer = rig.python(TRAINER, node.address, folder, rig.CONTROL, stdout=subprocess.PIPE)
rig.ready(trainer)
trainer.kill()
trainer.wait()
rig.until(lambda: c.save("job/", folder), 15)
try:
    rig.verdict(False, c.save("job/", folder))
except leasehold.InvalidArgument as error:
    rig.verdict(True, f"15 s after the saver died: {error}")
