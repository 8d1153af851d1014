"""put-under."""

import subprocess

from .conftest import INVALID, LOCAL, PROGRAM, environment


def test_it_prints_a_new_key_that_other_commands_take(node):
    first = node("put-under", "job/", "--reads=1", input=b"one").decode().strip()
    second = node("put-under", "job/", "--near=elsewhere", input=b"two").decode().strip()
    assert sorted(node("ls", "job/").decode().split()) == sorted([first, second])
    assert [node("get", first), node("get", second)] == [b"one", b"two"]
    assert node("ls", "job/").decode().split() == [second]


def test_the_key_is_printed_as_its_prefix_was_given(node):
    assert node("get", node("put-under", "é/", input=b"one").strip()) == b"one"
    escaped = node("put-under", "-e", r"\x00/", input=b"two").strip()
    assert node("get", "-e", escaped) == b"two"


def test_a_prefix_with_braces_is_refused(node):
    node("put-under", "{group}/", input=b"value", code=INVALID)


def test_a_value_whose_key_cannot_be_printed_is_removed(node):
    command = [PROGRAM, "put-under", "-a", node.address, "job/", "--keep"]
    with open("/dev/full", "wb") as full:
        done = subprocess.run(command, input=b"value", stdout=full, env=environment(), check=False)
    assert (done.returncode, node.figure("puts")) == (LOCAL, 1)
    assert node("ls") == b""
