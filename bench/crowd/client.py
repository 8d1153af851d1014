"""One of a crowd of light clients. It records what it sends and gets, for check.py.

client.py ADDRESSES MACHINE MACHINES PROCESS PROCESSES END FOLDER
"""

import gzip
import json
import random
import struct
import sys
import time
from collections.abc import Callable
from typing import Any

import leasehold

FAILED = object()
KEPT_EACH = 30
DRAIN_SECONDS = 45


def value(owner: int, number: int) -> bytes:
    draw = random.Random(owner << 32 | number)
    size = min(int(draw.lognormvariate(8.5, 1.2)), 1 << 20)
    return struct.pack("<II", owner, number) + draw.randbytes(size)


class User:
    def __init__(self, addresses: str, machine: int, me: int, crowd: int, folder: str) -> None:
        self.machine, self.me, self.crowd = machine, me, crowd
        self.log = gzip.open(f"{folder}/{me}.gz", "wt")  # noqa: SIM115
        self.client = leasehold.Client(addresses)
        self.queue = self.client.queue("keys")
        self.kept: dict[str, int] = {}
        self.removed: list[str] = []
        self.doubtful: list[str] = []

    def note(self, *row: object) -> None:
        print(json.dumps(row, separators=(",", ":")), file=self.log)

    def call(
        self, kind: str, function: Callable[..., Any], *arguments: object, **options: object
    ) -> tuple[Any, float, float]:
        """Gives the result or FAILED, and when the call began and ended."""
        began = round(time.time(), 3)
        try:
            result = function(*arguments, **options)
        except leasehold.Error as error:
            why = type(error).__name__, error.reason, str(error)[:140]
            self.note("error", kind, began, round(time.time(), 3), *why)
            result = FAILED
        ended = round(time.time(), 3)
        if ended - began > 1 and result is not FAILED:
            self.note("slow", kind, began, ended)
        return result, began, ended

    def name_of(self, data: bytes) -> tuple[int, int]:
        owner, number = struct.unpack_from("<II", data)
        if data != value(owner, number):
            self.note("WRONG", "bytes", owner, number)
        return owner, number

    def use_registers(self, number: int) -> None:
        key, data = f"reg/{self.me}", value(self.me, number)
        result, *times = self.call("put", self.client.put, key, data, keep=True, wait=5)
        self.note("put", number, *times, int(result is not FAILED))
        other = min(int(random.paretovariate(0.3)) - 1, random.randrange(self.crowd))
        found, *times = self.call("get", self.client.get, f"reg/{other}")
        if found is FAILED:
            return
        owner, seen = (other, 0) if found is None else self.name_of(found)
        if owner == other:
            self.note("get", other, seen, *times)
        else:
            self.note("WRONG", "owner", other, owner)

    def check_kept(self, key: str) -> None:
        data, began, _ = self.call("get kept", self.client.get, key)
        if data is not FAILED and data != value(self.me, self.kept[key]):
            self.note("WRONG", "kept key lost" if data is None else "kept bytes", key, began)

    def check_removed(self, key: str) -> None:
        found, began, _ = self.call("get removed", self.client.contains, key)
        if found is True:
            self.note("WRONG", "removed key is back", key, began)

    def place(self, number: int) -> None:
        prefix, data = f"kept/{self.machine}/", value(self.me, number)
        key, *_ = self.call("put_under", self.client.put_under, prefix, data, keep=True, wait=5)
        if key is not FAILED:
            self.kept[key] = number
        if len(self.kept) <= KEPT_EACH:
            return
        key = next(iter(self.kept))
        self.check_kept(key)
        existed, began, _ = self.call("remove", self.client.remove, key)
        if existed is False:
            self.note("WRONG", "remove found nothing", key, began)
        (self.doubtful if existed is FAILED else self.removed).append(key)
        del self.kept[key]
        if self.removed:
            self.check_removed(random.choice(self.removed))

    def produce(self, number: int) -> None:
        copies = {"copies": 1} if self.me % 5 == 0 else {}
        prefix, data = "single/" if copies else "once/", value(self.me, number)
        put = self.client.put_under
        key, *_ = self.call("put once", put, prefix, data, reads=1, wait=5, **copies)
        if key is not FAILED:
            item = f"{self.me} {number} {key}".encode()
            result, *_ = self.call("enqueue", self.queue.put, item, wait=5)
            self.note("item", number, int(result is not FAILED))

    def read_item(self, item: bytes, is_redelivered: bool) -> tuple[int, int]:
        owner, number, key = item.decode().split(" ", 2)
        name = int(owner), int(number)
        data, began, _ = self.call("get " + key.split("/")[0], self.client.get, key)
        if data is None and not is_redelivered:
            self.note("WRONG", "unread value missed", key, began)
        elif data is not None and data is not FAILED:
            self.note("had", *name)
            if self.name_of(data) != name:
                self.note("WRONG", "another value", key)
            if number.endswith("0"):
                self.check_removed(key)
        return name

    def consume(self) -> bool:
        batch, *_ = self.call("take", self.queue.take, 8)
        if batch is FAILED or not batch:
            return False
        with batch:
            items = zip(batch.values, batch.redelivered, strict=True)
            names = [self.read_item(bytes(item), again) for item, again in items]
            results, *_ = self.call("done", batch.done)
            for index, name in enumerate(names):
                self.note("done", *name, -1 if results is FAILED else int(results[index]))
        return True

    def run(self, end: int) -> None:
        self.note("started", self.call("first", self.client.contains, "anything")[1:])
        number = 0
        while time.time() < end:
            number, due = number + 1, time.time() + random.uniform(0.5, 2.5)
            self.use_registers(number)
            self.place(number)
            self.produce(number)
            self.consume()
            time.sleep(max(0, due - time.time()))
        while time.time() < end + DRAIN_SECONDS:
            if not self.consume():
                time.sleep(3)
        for key in list(self.kept):
            self.check_kept(key)
        for key in self.removed[-2 * KEPT_EACH :]:
            self.check_removed(key)
        self.note("holds", list(self.kept), self.doubtful)

    def list_kept(self) -> None:
        time.sleep(15)  # The machine's other clients have ended by then.
        prefix = f"kept/{self.machine}/"
        keys, *_ = self.call("list", lambda: [row.key for row in self.client.scan(prefix)])
        if keys is not FAILED:
            self.note("listed", [key if isinstance(key, str) else key.decode() for key in keys])


def main() -> None:
    addresses, *numbers, folder = sys.argv[1:]
    machine, machines, process, processes, end = map(int, numbers)
    user = User(addresses, machine, machine * processes + process, machines * processes, folder)
    with user.log:
        user.run(end)
        if process == 0:
            user.list_kept()


if __name__ == "__main__":
    main()
