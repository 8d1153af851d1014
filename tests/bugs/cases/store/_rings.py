"""A client of the shared-memory rings, as docs/reference/protocol.md describes them. No secret."""

import hmac
import mmap
import os
import socket
import struct

from tests.bugs.rig import raw

REQUESTS, REQUEST_BYTES, REPLY_BYTES = 4096, 1 << 22, 1 << 16
WRITTEN, CONSUMED, NODE_WRITTEN, NODE_CONSUMED = 0, 16, 48, 64  # In words.


def frame(kind, body, number=1):
    return struct.pack("<IBBHII", len(body), kind, 0, 0, number, 0) + body


class Rings(raw.Connection):
    def __init__(self, address):
        welcome = raw.Connection(address).welcome
        name = welcome[60 : 60 + struct.unpack_from("<I", welcome, 56)[0]]
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(b"\0" + name)
        challenge = self.socket.recv(4096)[16:]
        start = struct.pack("<IB", raw.PROTOCOL, 0) + os.urandom(32)
        end = raw.text(b"rings") + raw.text(b"") + raw.NO_TLS_AND_NO_JOB
        proof = hmac.digest(b"", b"\0\1" + challenge + start + bytes(32) + end, "sha256")
        self.send(2, start + proof + end)
        files = socket.recv_fds(self.socket, 4096, 2)[1]
        self.memory = mmap.mmap(files[0], 0)
        self.words = memoryview(self.memory).cast("Q")
        for file in files:
            os.close(file)

    def place(self, position, data):
        at = position % REQUEST_BYTES
        first, rest = data[: REQUEST_BYTES - at], data[REQUEST_BYTES - at :]
        self.memory[REQUESTS + at : REQUESTS + at + len(first)] = first
        self.memory[REQUESTS : REQUESTS + len(rest)] = rest

    def publish(self, data):
        position = self.words[WRITTEN]
        self.place(position, data)
        self.words[WRITTEN] = position + len(data)
        self.socket.send(b"\0")
        return position

    def is_read(self):
        """Drops the replies so far, and gives whether the node has read all requests."""
        if self.words[CONSUMED] != self.words[NODE_WRITTEN]:
            self.words[CONSUMED] = self.words[NODE_WRITTEN]
            self.socket.send(b"\0")
        return self.words[NODE_CONSUMED] == self.words[WRITTEN]
