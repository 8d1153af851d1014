"""Lies about a queue with several readers."""

from .tools import after, find, lie

PIPELINE = "calls rput rtake rend rstats"


def trained(ops):
    return next(op for op in find(ops, op="rtake", reader="train") if op.get("items"))


@lie(PIPELINE, "Q18")
def reward_is_of_another_attempt(ops, events):
    trained(ops)["items"][0]["parts"]["reward"] = {"id": 0, "size": 8, "crc": 0}


@lie(PIPELINE, "Q18")
def half_of_an_addition_is_stored(ops, events):
    del trained(ops)["items"][0]["parts"]["reason"]


@lie(PIPELINE, "Q18")
def refused_addition_is_stored(ops, events):
    for op in find(ops, op="rend", reader="score", name=trained(ops)["items"][0]["name"]):
        op["res"] = "LeaseInvalid"


@lie(PIPELINE, "Q17")
def reader_is_done_twice(ops, events):
    after(ops, find(ops, op="rend", via="done", res="ok")[0])


@lie(PIPELINE, "Q17")
def reader_gets_an_item_after_its_done(ops, events):
    name = find(ops, op="rend", reader="train", res="ok")[0]["name"]
    takes = find(ops, op="rtake", reader="train", res="ok")
    after(ops, next(op for op in takes if any(each["name"] == name for each in op["items"])))


@lie(PIPELINE, "Q17")
def item_goes_before_its_last_reader(ops, events):
    assert find(ops, op="rstats")
    name = find(ops, op="rend", reader="train", res="ok")[0]["name"]
    ops[:] = [op for op in ops if (op.get("name"), op.get("reader")) != (name, "train")]
