"""The promises of a queue with several readers. See pipeline.py."""

from collections import defaultdict

from .check_queues import UNSURE
from .linear import INF


def check_pipeline(c):
    writes, deliveries = defaultdict(list), defaultdict(list)
    for op in c.unkeyed["rput"] + c.unkeyed["rend"]:
        writes[op["name"]].append(op)
    for take in c.unkeyed["rtake"]:
        for item in take.get("items", ()):
            deliveries[item["name"]].append({**take, "items": len(take["items"]), **item})
    for op in c.unkeyed["rend"]:
        if op["res"] != "LeaseInvalid":
            c.service(op)
            continue
        since = op.get("taken", op["t0"])
        may_have_lapsed = c.in_force(since, op["t1"]) or c.stalled(op["c"], since, op["t1"]) > 1
        c.expect("Q18", may_have_lapsed, "an addition was refused under a live lease", op)
    for name in writes.keys() | deliveries.keys():
        _item(c, writes[name], deliveries[name])


def _item(c, writes, deliveries):
    story = sorted([*writes, *deliveries], key=lambda op: op["t0"])
    began = story[0]["t0"]
    # Only a delivery shows which partition has the item.
    losses = [c.lost_between(got["item"], began, INF) for got in deliveries]
    lost = min(losses or [f["t"] for f, _ in c.losses if began <= f["undone"]], default=INF)

    def expect(promise, holds, what, op):
        if op["t1"] < lost:
            c.expect(promise, holds, what, {**op, "story": story})

    stored = [op for op in writes if op["res"] == "ok"]
    possible = stored + [op for op in writes if op["res"] in UNSURE]
    for got in deliveries:
        parts = got["parts"]
        whole = [op for op in possible if op["added"].items() <= parts.items()]
        covered = {name for op in whole for name in op["added"]}
        expect(
            "Q18",
            covered == parts.keys(),
            "a part is of no whole call that may have stored it",
            got,
        )
        before = [op for op in stored if op["t1"] < got["t0"]]
        expect(
            "Q18", all(op in whole for op in before), "a take lacks what was added before it", got
        )
        expect(
            "Q17",
            got["reader"] != "train" or "reward" in parts,
            "a take did not wait for its parts",
            got,
        )
        is_done = any(op["via"] == "done" and op["reader"] == got["reader"] for op in before)
        expect("Q17", not is_done, "a reader was given an item after its done", got)
    for reader in ("score", "train"):
        dones = [op for op in possible if op["via"] == "done" and op["reader"] == reader]
        won = [op for op in dones if op["res"] == "ok"]
        for op in won:
            expect("Q17", op is won[0], "two calls of done succeeded for one reader", op)
        if stored and c.unkeyed["rstats"] and lost == INF:
            expect("Q17", dones, "an item went, though one of its readers was not done", story[-1])
