"""`drain --undo` (or `drain --no-wait`) exits with 0, and `stop` follows at once. The editor meets
both orders in one edit, obeys only the stop, and erases both. Its link to etcd takes 100 ms.
--control: 2 s pass between the two commands.
"""

import time

from tests.bugs import rig

etcd = rig.Etcd()
links = [rig.Proxy(etcd.url[7:]) for _ in range(4)]
k = rig.Cluster(4, 16, etcd=etcd, each=lambda i: {"etcd": f"http://{links[i].address}"}, **rig.LEAN)
rig.keep_all(k.c, [f"k{i}" for i in range(500)], 100)
lost = []
for words in [("--undo",), ("--no-wait",)] * 2:
    wanted = words != ("--undo",)
    k.cli("drain", k.nodes[0].address, *["--undo"] * wanted).check_returncode()
    time.sleep(1)
    k.settle()
    editor = next(i for i, node in enumerate(k.nodes) if node.stats()["cluster"]["editor"])
    other = k.nodes[editor - 1].address
    links[editor].on_request = lambda data: time.sleep(0.1)
    time.sleep(0.5)
    for command in ["drain", k.nodes[0].address, *words], ["stop"]:
        if rig.spawn(rig.BINARY, *command, "--address", other).wait():
            rig.setup_failed(f"{command} failed")
        time.sleep(2 * rig.CONTROL)
    links[editor].on_request = lambda data: True
    for node in k.nodes:
        node.process.wait(30)
        node.start(wait=False)
    member = next(m for m in k.settle()["members"] if m["address"] == k.nodes[0].address)
    rig.say(*words, "-> draining:", member["draining"], "partitions:", member["partitions"])
    lost += words * (member["draining"] != wanted)
rig.verdict(lost, f"{len(lost)} of 4 acknowledged orders were lost: {lost}")
