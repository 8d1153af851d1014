"""Loads a record: the clients' `*.calls` and the conductor's `events`."""

import glob
import json
from collections import defaultdict


def read_calls(records):
    """One dict for each key of each call. A call that its client did not outlive ends as
    `Killed`."""
    for path in sorted(glob.glob(f"{records}/*.calls")):
        begun, last = {}, 0
        with open(path) as f:
            for call in (json.loads(line) for line in f if line.endswith("\n")):
                last = max(last, call.get("t1", call["t0"]))
                if "t1" not in call:
                    begun[call["n"]] = call
                    continue
                begun.pop(call["n"], None)
                lines = call.pop("lines")
                yield from ({**call, **line} for line in lines)
        for call in begun.values():
            lines = call.pop("lines")
            yield from ({**call, **line, "t1": last + 0.1, "res": "Killed"} for line in lines)


class History:
    def __init__(self, ops, events):
        self.ops, self.events, self.of = (
            sorted(ops, key=lambda op: op["t0"]),
            events,
            defaultdict(list),
        )
        for event in events:
            self.of[event["event"]].append(event)
        self.faults = self.of["fault"]


def load(records):
    with open(f"{records}/events") as f:
        return History(read_calls(records), [json.loads(line) for line in f])
