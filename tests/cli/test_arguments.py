"""Command lines that are easy to misread."""

import subprocess

import pytest

from .conftest import PROGRAM, run


def test_an_empty_value_does_not_swallow_the_next_option(node):
    node("put", "key", "--value=", "--keep")
    assert node("get", "key") == b""


@pytest.mark.parametrize("value", ["++", "--keep="])
def test_an_options_value_is_taken_as_it_is(node, value):
    node("put", "key", "--value", value)
    assert node("get", "key").decode() == value


def test_a_key_of_two_pluses_is_never_dropped(node):
    node("put", "--value=v", "--", "++")
    assert "++" in node.complaint("rm", "other", "++")
    assert node("get", "--", "++") == b"v"


def test_weights_on_standard_output_are_not_followed_by_their_version(node):
    run("weights", "publish", "-a", node.address, "w", input=b"abc")
    assert run("weights", "fetch", "-a", node.address, "w", "/dev/stdout").stdout == b"abc"


@pytest.mark.parametrize("fd", [1, 2, 7])
def test_a_file_that_is_open_to_append_is_not_replaced(node, tmp_path, fd):
    node("put", "key", "--value=later")
    file = tmp_path / "file"
    file.write_text("earlier ")
    script = f'"$0" get -a {node.address} key /dev/fd/{fd} {fd}>> "$1"'
    subprocess.run(["sh", "-c", script, PROGRAM, file], check=True)
    assert file.read_text() == "earlier later"
