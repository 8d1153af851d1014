"""The commands on a work queue, and its figures in stat and in the metrics."""

import json

from .conftest import FULL, LOCAL, MISS, run


def queue(node, command, *args, **kwargs):
    return run("queue", command, "--address", node.address, "job/q", *args, **kwargs).stdout


def test_items_go_in_and_come_out_once(node, tmp_path):
    queue(node, "put", "--value", "stale", "--step", "1")
    queue(node, "put", "--step", "2", input=b"first")
    queue(node, "put", "--value", "second")
    queue(node, "put", "--value", "more", "--limit", "16B", code=FULL)
    assert queue(node, "take", "--min-step", "2", "--peek") == b"first"
    queue(node, "take", tmp_path / "no" / "folder", code=LOCAL)
    assert queue(node, "take") == b"first"
    figures = json.loads(queue(node, "stat"))
    assert [figures[name] for name in ("ready", "done", "dropped")] == [1, 1, 1]
    queue(node, "clear")
    queue(node, "take", "--wait", "50ms", code=MISS)


def test_a_take_that_cannot_write_its_item_uses_no_delivery(node, tmp_path):
    queue(node, "put", "--value", "item")
    for path in [tmp_path / "no" / "folder", "/dev/full"] * 10:
        queue(node, "take", path, code=LOCAL)
    assert queue(node, "take") == b"item"


def test_stat_and_the_metrics_show_each_queue(serve):
    node = serve("--metrics", "127.0.0.1:0")
    queue(node, "put", "--value", "item")
    lines = node("stat").decode().splitlines()
    titles = next(n for n, line in enumerate(lines) if line.startswith("QUEUE"))
    assert lines[titles + 1].split()[0] == "job/q"
    assert node.figure("queues")[0]["oldest_seconds"] > 0
    assert 'leasehold_queue_ready{queue="job/q"} 1' in node.http("/metrics")[1]


def test_an_item_of_parts_comes_out_behind_its_index(node):
    for part, value in ("b", "second"), ("a", "first"):
        queue(node, "take", code=MISS)
        queue(node, "put", "--value", value, "--item", "p", "--part", part, "--parts", "2")
    index, values = queue(node, "take").split(b"\n")
    sizes = [{"name": "a", "size": 5}, {"name": "b", "size": 6}]
    assert (json.loads(index), values) == ({"item": "p", "parts": sizes}, b"firstsecond")


def test_the_put_of_a_part_says_whether_it_was_a_repeat(node):
    put = "put", "--value", "x", "--item", "p", "--part", "a", "--parts", "2"
    assert [queue(node, *put) for _ in range(2)] == [b"stored\n", b"repeated\n"]


def test_named_items_under_max_items_come_lowest_step_first(node):
    for name, step in (("late", "5"), ("early", "1")):
        put = "put", "--value", name, "--item", name, "--step", step, "--max-items", "2"
        assert queue(node, *put) == b"stored\n"
    queue(node, "put", "--value", "x", "--max-items", "2", code=FULL)
    assert queue(node, "take", "--min-step", "3", "--stale", "wait") == b"early"


def test_readers_add_parts_and_wait_for_them(node, tmp_path):
    def take(reader, *options, **expected):
        return queue(
            node, "take", "--readers", "score,train", "--reader", reader, *options, **expected
        )

    queue(
        node, "put", "--readers", "score,train", "--value", "t", "--item", "i", "--part", "tokens"
    )
    (added := tmp_path / "added").write_text("1")
    take("train", "--after", "reward", code=MISS)
    take("score", "--add", f"turn={added}", "--hand-back")
    assert take("score", "--parts", "turn", "--add", f"reward={added}").endswith(b"}\n1")
    assert take("train", "--after", "reward").endswith(b"}\n1t1")
    figures = queue(node, "stat", "--readers", "score,train", "--reader", "train")
    assert json.loads(figures)["done"] == 1
