"""A transparent proxy between the nodes keeps both ends' addresses and ports. It loses its way to
one node, and closes that node's connections. The node's watcher takes the close for its death.

So it is replaced with no fence, answers with overwritten values, and is never let back in.
--control leaves the connections open.
"""

import contextlib
import socket
import subprocess
import threading
from pathlib import Path
from types import SimpleNamespace

from tests.bugs import rig

ROUTER, PORT, PROXY_PORT = "198.18.0.1", 7000, 7001


def shell(script, *enter):
    subprocess.run([*enter, "sh", "-ec", script], check=True)


def ip(number):
    return f"198.18.{number + 1}.2"


def on_own_host(number):
    namespace, gateway = Path(rig.folder(), "net"), f"198.18.{number + 1}.1"
    namespace.touch()
    enter = ["nsenter", f"--net={namespace}"]
    shell(f"""unshare --net={namespace} ip link set lo up
        ip link add host{number} type veth peer name eth0 netns {namespace}
        ip address add {gateway}/24 dev host{number}
        ip link set host{number} up""")
    inside = f"ip address add {ip(number)}/24 dev eth0; ip link set eth0 up"
    shell(f"{inside}; ip route add default via {gateway}", *enter)
    return {"listen": f"{ip(number)}:{PORT}", "clock": SimpleNamespace(wrapper=enter)}


def transparent_socket(address):
    made = socket.socket()
    made.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
    made.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    made.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    made.bind(address)
    return made


def pump(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def carry(near):
    with contextlib.suppress(OSError):
        caller, called = near.getpeername(), near.getsockname()
        far = transparent_socket(caller)
        far.connect(called)
        callers.append((called[0], near))
        threading.Thread(target=pump, args=(far, near), daemon=True).start()
        pump(near, far)


def proxy(listener):
    listener.listen()
    while True:
        threading.Thread(target=carry, args=listener.accept()[:1], daemon=True).start()


Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
shell(f"""ip address add {ROUTER}/32 dev lo
    ip rule add fwmark 1 lookup 100
    ip route add local default dev lo table 100""")
rig.nft(f"""table ip relay {{ chain pre {{ type filter hook prerouting priority mangle;
    iifname "host*" socket transparent 1 meta mark set 1 accept
    iifname "host*" tcp dport {PORT} tproxy to 127.0.0.1:{PROXY_PORT} meta mark set 1; }}; }}""")
callers = []
listening = transparent_socket(("127.0.0.1", PROXY_PORT))
threading.Thread(target=proxy, args=(listening,), daemon=True).start()

etcd = rig.Etcd(start=False)
etcd.url = f"http://{ROUTER}:2379"
etcd.start()
cluster = rig.Cluster(3, 16, etcd=etcd, each=on_own_host, allow_unauthenticated="true", **rig.LEAN)
# The editor's seat would take time to pass on.
editor = next(n for n, node in enumerate(cluster.nodes) if "now edits" in node.logged())
number = (editor + 1) % 3
key = f"{cluster.tags()(editor, number)}key"
reader, writer = (cluster.nodes[editor].client(timeout=60, transport="tcp") for _ in range(2))
writer.put(key, b"old")
reader.get(key)
cut = f'iifname "host{number}" ip daddr != 198.18.{number + 1}.1 drop'  # Clients still reach it.
rig.nft(f"table ip cut {{ chain pre {{ type filter hook prerouting priority raw; {cut}; }}; }}")
for called, near in list(callers):
    if called == ip(number) and not rig.CONTROL:
        with contextlib.suppress(OSError):
            near.shutdown(socket.SHUT_WR)
writer.put(key, b"new")
read = reader.get(key)
rig.nft("delete table ip cut")
if read != b"new":
    rig.verdict(True, f"a get gave {read} after a put of b'new' had returned")
back = cluster.settles(120)
rig.verdict(not back, f"the get was right, and the node {'came' if back else 'never came'} back")
