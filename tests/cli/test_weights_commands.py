"""The commands on weights."""

import os
from concurrent.futures import ThreadPoolExecutor

from .conftest import INVALID, MISS, run


def weights(node, command, *args, **kwargs):
    return run("weights", command, "--address", node.address, "policy", *args, **kwargs).stdout


def test_a_file_reaches_a_reader_that_waits_for_a_newer_one(node, tmp_path):
    weights(node, "fetch", code=MISS)
    first = weights(node, "publish", input=b"").decode().strip()
    assert weights(node, "fetch") == b""
    weights(node, "fetch", "--newer-than", first, code=MISS)
    weights(node, "fetch", "--newer-than", "-1", code=INVALID)
    value, copy = os.urandom(1_234_567), tmp_path / "copy"
    with ThreadPoolExecutor() as pool:
        fetch = pool.submit(weights, node, "fetch", copy, "--newer-than", first, "--wait", "1m")
        assert weights(node, "publish", input=value) == fetch.result()
    assert copy.read_bytes() == value
    weights(node, "rm")
    weights(node, "rm", code=MISS)
    assert b"/.sets/" not in node("ls")


def test_a_key_that_holds_something_else_is_left_alone(node):
    node("put", "policy", "--value", "text")
    weights(node, "publish", input=b"x", code=INVALID)
    weights(node, "fetch", code=INVALID)
    assert node("get", "policy") == b"text"
