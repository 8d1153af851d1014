"""The smallest client of docs/reference/protocol.md, for a node with no secret."""

import hmac
import os
import socket
import struct

PROTOCOL = 7
CONTROL_ROLE, FETCH_ROLE = 0, 1
PING, LOOKUP, ADMIN, FETCH, LATE_FETCH = 3, 5, 15, 16, 19
NO_TLS_AND_NO_JOB = bytes(struct.calcsize("<?QQI"))


def text(data):
    return struct.pack("<I", len(data)) + data


class Connection:
    def __init__(self, address, role=CONTROL_ROLE, name=b"raw"):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=10)
        self.replies = self.socket.makefile("rb")
        _, challenge = self.receive()
        start = struct.pack("<IB", PROTOCOL, role) + os.urandom(32)
        end = text(name) + text(b"") + NO_TLS_AND_NO_JOB
        proof = hmac.digest(b"", b"\0\0" + challenge + start + bytes(32) + end, "sha256")
        status, self.welcome = self.call(2, start + proof + end)
        if status:
            raise OSError(f"the hello got status {status}")

    def read(self, size):
        data = self.replies.read(size)
        if len(data) < size:
            raise ConnectionError("closed")
        return data

    def receive(self):
        size, _, status = struct.unpack_from("<IBB", self.read(16))
        return status, self.read(size)

    def send(self, kind, body, after=b""):
        self.socket.sendall(struct.pack("<IBBHII", len(body), kind, 0, 0, 1, 0) + body + after)

    def call(self, kind, body=b""):
        self.send(kind, body)
        return self.receive()

    def grant(self, key):
        status, grant = self.call(LOOKUP, text(key) + bytes(struct.calcsize("<I?QQQ?Q")))
        if status:
            raise OSError(f"the lookup got status {status}")
        return grant

    def lookup(self, key):
        """Gives the grant's stamp_offset and extents."""
        grant = self.grant(key)
        stamp_offset, *_, count = struct.unpack_from("<QI????IQI", grant, 56)
        return stamp_offset, [struct.unpack_from("<QQ", grant, 88 + 16 * i) for i in range(count)]

    def fetch(self, extents, kind=FETCH):
        body = (
            struct.pack("<I", len(extents))
            + b"".join(struct.pack("<QQ", *e) for e in extents)
            + b"\1"
        )
        status, _ = self.call(kind, body)
        return status, b"" if status else self.read(sum(length for _, length in extents))
