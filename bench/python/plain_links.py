"""What plain sockets get from the links that a broadcast uses, with no store and no checks.

Run one process on each machine, with the same options but for --host, and clocks that agree.
Each prints a line of JSON if it has timed something.

    chain  the first host sends the model, and each passes it to the next as it arrives
    mesh   each host pulls the model in pieces from hosts drawn at random, which all have it already
    puts   each host sends small values to one host and from there to the next, as a put travels

    plain_links.py chain --addresses 10.0.0.1 10.0.0.2 --host 1 --start-at "$START" --link-mbit 500
"""

import argparse
import json
import random
import socket
import struct
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

REQUEST = struct.Struct("qqq")  # Bytes that follow, bytes of the reply, and hosts still to pass.
PIECE = 256 << 10
ZEROS = memoryview(bytes(PIECE))
SO_MAX_PACING_RATE = 47


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    option = parser.add_argument
    option("pattern", choices=["chain", "mesh", "puts"])
    option("--addresses", nargs="+", required=True)
    option("--host", type=int, required=True, help="this machine's place among them, from 0")
    option("--start-at", type=float, required=True, help="in seconds since 1970")
    option("--seconds", type=float, default=10, help="how long to serve, and to make puts")
    option("--link-mbit", type=float, required=True)
    option("--port", type=int, default=7500)
    option("--model-mib", type=int, default=128)
    option("--put-bytes", type=int, default=27_000)
    option("--put-gap-ms", type=float, default=10, help="from the start of one put to the next")
    option("--at-once", type=int, default=8, help="pieces on their way to each host of a mesh")
    option("--pace", type=float, help="holds each connection to this share of the link's rate")
    option("--tos", type=int, default=0, help="8 asks the hosts' queues to send these bytes last")
    return parser.parse_args()


class Host:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.rate = options.link_mbit * 1e6 / 8
        self.idle: dict[int, list[socket.socket]] = defaultdict(list)
        self.others = [n for n in range(len(options.addresses)) if n != options.host]
        self.next = (options.host + 1) % len(options.addresses)
        listener = socket.create_server((options.addresses[options.host], options.port))
        threading.Thread(target=self.accept, args=(listener,), daemon=True).start()

    def tuned(self, link: socket.socket) -> socket.socket:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, self.options.tos)
        if self.options.pace:
            rate = struct.pack("Q", int(self.options.pace * self.rate))
            link.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, rate)
        return link

    def accept(self, listener: socket.socket) -> None:
        while True:
            link = self.tuned(listener.accept()[0])
            threading.Thread(target=self.serve, args=(link,), daemon=True).start()

    def serve(self, link: socket.socket) -> None:
        while request := link.recv(REQUEST.size, socket.MSG_WAITALL):
            size, reply, hops = REQUEST.unpack(request)
            if hops > 0:
                self.call(self.next, size, 1, hops - 1, source=link)
            else:
                move(size, link, None)
            move(reply, None, link)

    def call(
        self, host: int, size: int, reply: int, hops: int = 0, source: socket.socket | None = None
    ) -> None:
        try:
            link = self.idle[host].pop()
        except IndexError:
            address = (self.options.addresses[host], self.options.port)
            link = self.tuned(socket.create_connection(address))
        link.sendall(REQUEST.pack(size, reply, hops), socket.MSG_MORE if size else 0)
        move(size, source, link)
        move(reply, link, None)
        self.idle[host].append(link)

    def broadcast(self) -> dict[str, float]:
        model, began = self.options.model_mib << 20, time.monotonic()
        if self.options.pattern == "mesh":
            hosts = random.choices(self.others, k=model // PIECE)
            with ThreadPoolExecutor(self.options.at_once) as pool:
                [*pool.map(lambda host: self.call(host, 0, PIECE), hosts)]
        elif self.options.host == 0:
            self.call(self.next, model, 1, len(self.others) - 1)
        else:
            return {}
        return {"passes": (time.monotonic() - began) * self.rate / model}

    def puts(self, until: float) -> dict[str, float]:
        for host in self.others:  # This connects.
            self.call(host, self.options.put_bytes, 1, 1)
        waits = []
        while (began := time.time()) < until:
            self.call(random.choice(self.others), self.options.put_bytes, 1, 1)
            waits.append((time.time() - began) * 1000)
            time.sleep(max(began + self.options.put_gap_ms / 1000 - time.time(), 0))
        waits.sort()
        return {"p50_ms": waits[len(waits) // 2], "p99_ms": waits[len(waits) * 99 // 100]}


def move(size: int, source: socket.socket | None, sink: socket.socket | None) -> None:
    buffer = ZEROS if source is None else memoryview(bytearray(min(size, PIECE)))
    while size > 0:
        part = min(size, PIECE) if source is None else source.recv_into(buffer[:size])
        if part == 0:
            raise ConnectionError("a host has ended early; give all more --seconds")
        if sink is not None:
            sink.sendall(buffer[:part])
        size -= part


def main() -> None:
    options = parse()
    host, until = Host(options), options.start_at + options.seconds
    time.sleep(max(options.start_at - time.time(), 0))
    if figures := host.puts(until) if options.pattern == "puts" else host.broadcast():
        print(json.dumps({name: round(value, 3) for name, value in figures.items()}), flush=True)
    time.sleep(max(until + 1 - time.time(), 0))


if __name__ == "__main__":
    main()
