"""A node starts on an earlier release's segment, while a member of that release answers. It is
refused, but has changed the segment by then. That member is a mock, which only sends its challenge.
--control: the node has a wrong --memory, and so is refused at once.
"""

import contextlib
import socket
import struct
import threading

from tests.bugs import rig
from tests.bugs.rig.releases import unpack_release


def challenge_of(protocol):
    node = rig.Node(1, **rig.LEAN)
    with socket.create_connection(("127.0.0.1", int(node.port))) as connection:
        frame = bytearray(connection.recv(4096))
    node.kill()
    (size,) = struct.unpack_from("<I", frame)
    struct.pack_into("<I", frame, len(frame) - size, protocol)
    return frame


def answer(listener, frame):
    while True:
        with contextlib.suppress(OSError), listener.accept()[0] as caller:
            caller.sendall(frame)


changed = []
for release in "dfb6289-under-load", "295c2d8-under-load":
    etcd, addresses, segments = unpack_release(release)
    for address in addresses[1:]:
        listener = socket.create_server(("127.0.0.1", int(address.split(":")[1])))
        threading.Thread(target=answer, args=(listener, challenge_of(2)), daemon=True).start()
    before = segments[0].read_bytes()
    settings = {"listen": addresses[0], "segment": segments[0], "max_objects": 1, **rig.LEAN}
    node = rig.Node(1 + rig.CONTROL, wait=False, etcd=etcd.url, **settings)
    rig.until(lambda node=node: not node.running, 20, f"the refusal beside {release}")
    if not (rig.CONTROL or "protocol 2" in node.logged()):
        rig.setup_failed(node.tail())
    if segments[0].read_bytes() != before:
        changed.append(release)
rig.verdict(changed, f"refused nodes changed the segments of {changed}")
