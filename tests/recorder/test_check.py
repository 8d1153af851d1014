"""The checker passes a small record that keeps every promise, and catches each lie put in it."""

import itertools
from collections import defaultdict

import pytest

from . import doctor
from .check import Checker
from .history import History


class Script:
    """One client's calls, in turn. Each takes 1 ms."""

    def __init__(self):
        self.ops, self.t, self.ids = [], 1000.0, itertools.count(1000)

    def call(self, op, res="ok", **facts):
        self.t += 0.002
        self.ops.append(
            {
                "c": "one",
                "n": len(self.ops),
                "op": op,
                "via": op,
                "res": res,
                "t0": self.t,
                "t1": self.t + 0.001,
                **facts,
            }
        )
        return self.ops[-1]

    def value(self):
        ident = next(self.ids)
        return {"id": ident, "size": 64, "crc": ident * 7}

    def put(self, key, **options):
        data = self.value()
        self.call("put", key=key, version=data["id"], **data, **options)
        return data

    def keys(self):
        for key in ("big/0", "cold/0", "cold/0", "ballast/0", *["probe/writer/0"] * 6):
            self.call("get", key=key, **self.put(key, keep=True))
        self.put("fill/0")
        self.put("placed/one/0", under="placed/one/")
        self.call("get", key="spill/0", **self.put("spill/0", under="spill/"))
        self.put("soft/0")
        self.put("ttl/0", keep=True, ttl=6.0)
        for key in ("reads/0", "relay/0"):
            self.call("get", key=key, **self.put(key, reads=1))
            self.call("contains", "miss", key=key)
        self.call("get", key="wait/0", wait=4.0, **self.put("wait/0", keep=True))
        self.call("remove", key="wait/0")
        self.put("swept/0", keep=True)
        self.call("clear", prefix="swept/", count=1, expected=1)

    def listings(self):
        version = self.put("ledger/0", keep=True)["id"]
        self.call(
            "scan", prefix="ledger/", partial=False, found=[["ledger/0", 64, version, True, 0]]
        )
        self.call("remove", key="ledger/0")
        self.call("claim", promise="N6 one copy", holds=True, what="a value missed")
        self.call("claim", promise="N9 single items", holds=True, what="an item came twice")
        self.call("claim", promise="K12 rows", holds=True, what="a listing is wrong")

    def leases(self):
        data = self.put("held/0")
        grant = self.call("lease", key="held/0", version=data["id"])
        facts = {"key": "held/0", "version": data["id"], "node": "n0", "asked": grant["t0"]}
        facts.update(granted=grant["t1"], first_granted=grant["t1"])
        self.call("held", via="read", **facts, **data)
        self.call("held", via="view", looked=self.t, **facts, **data)
        self.call("release", counts=True, confirmed=True, **facts)

    def queue(self, name):
        data = {**self.value(), "step": 5}
        self.call("qtake", queue=name, batch=next(self.ids), count=1, wait=0, items=[])
        self.call("qput", queue=name, wait=0, **data)
        for again in (False, True):
            batch, items = next(self.ids), [{**data, "item": name, "again": again}]
            self.call("qtake", queue=name, batch=batch, count=1, wait=0, min_step=5, items=items)
            if again:
                self.call("qdone", queue=name, batch=batch, item=name)
            self.call("qback", queue=name, batch=batch)
        self.call("qstats", queue=name, stats={})

    def parts(self):
        parts = {part: self.value() for part in "abc"}
        for part, data in [*parts.items(), ("a", self.value())]:
            self.call("pput", name="0", part=part, of=3, step=5, **data)
        self.call("ptake", items=[{"parts": parts, "item": "parts", "step": 5, "again": False}])
        self.call("pdone", item="parts")
        self.call("pstats", stats={})

    def pipeline(self):
        parts = {"tokens": self.value()}
        self.call("rput", name="0", added=dict(parts))
        for reader, added in ("score", ["reward", "reason"]), ("train", []):
            items = [{"name": "0", "item": "ticket", "parts": dict(parts)}]
            self.call("rtake", reader=reader, items=items)
            values = {name: self.value() for name in added}
            self.call("rend", via="done", reader=reader, name="0", added=values)
            parts.update(values)
        self.call("rstats", stats={})

    def weights(self):
        for version in (1, 2):
            tag = next(self.ids)
            self.call("publish", id=tag, version=version, crcs={"a": tag}, last=version == 2)
            self.call("fetch", version=version, tags=[tag], arrays=3, crcs={"a": tag})
        self.call("fetch", "miss", newer_than=2, wrote=False)

    def jobs(self):
        self.put("flood/0", keep=True)
        self.put("calm/0")
        self.call("jobs", limits={"flood/": 64})
        self.call("trespass", "Unauthorized")

    def saves(self):
        for key in ("saved/token/1", "saved/token/2"):
            self.call("save", objects=1, found={key: self.put(key, keep=True)})
            self.call("remove", key=key)
        self.call("loaded", began=self.t, wanted={"loaded/0": 7}, found={"loaded/0": 7})


def stats(when, kept):
    node = defaultdict(int, up=True, memory_bytes=1024, kept_bytes=kept, free_bytes=1024 - kept)
    return {"event": "stats", "when": when, "settled": True, "nodes": [node, node.copy()]}


@pytest.fixture
def honest():
    s, queues = Script(), ("plain", "stepped", "bursty", "limited", "poison")
    for act in (s.keys, s.listings, s.leases, s.parts, s.pipeline, s.weights, s.jobs, s.saves):
        act()
    for name in queues:
        s.queue(name)
    s.call("scan", prefix="", final=True, partial=False, found=[["ballast/0", 64, 1, True, 0]])
    run = {"event": "run", "nodes": 2, "copies": 2, "lease_ttl": 3.0, "skew": 0.5}
    run.update(jobs={"flood/": 64}, queues={q: {"max_deliveries": 4, "limit": 64} for q in queues})
    clients = [
        {"event": "client", "name": name, "host": "remote", "timeout": 10.0}
        for name in ("one", "probe", "conductor")
    ]
    for op in doctor.find(s.ops, key="probe/writer/0"):
        op["c"] = "probe"
    return History(s.ops, [run, *clients, stats("at rest", 64), stats("cleared", 0)])


def test_an_honest_record_passes(honest):
    assert Checker(honest).run(parallel=False).violations == []


@pytest.mark.parametrize("lie", doctor.LIES, ids=lambda lie: lie[0].__name__)
def test_a_lie_is_caught_under_its_own_promise(honest, lie):
    assert doctor.run(honest, [lie]) == (1, [], [])
