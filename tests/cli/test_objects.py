"""put, get, exists, rm and ls."""

import json
import os
import signal
import subprocess

import pytest

from .conftest import CHANGED, EXISTS, FULL, LOCAL, MIB, MISS, UNAVAILABLE, complaint, wait_for


@pytest.mark.parametrize("transport", ["shm", "tcp"])
@pytest.mark.parametrize("size", [0, 1, MIB, 9 * MIB + 1])
def test_files_and_pipes_come_back_unchanged(node, tmp_path, transport, size):
    value = os.urandom(size)
    (tmp_path / "in").write_bytes(value)
    node("put", "--transport", transport, "from-file", tmp_path / "in")
    node("put", "--transport", transport, "from-pipe", input=value)
    node("get", "--transport", transport, "from-pipe", "-o", tmp_path / "out")
    assert node("get", "--transport", transport, "from-file") == value
    assert (tmp_path / "out").read_bytes() == value


def test_a_pipe_of_over_four_gibibytes_comes_back_unchanged(serve, spawn):
    room = os.statvfs("/dev/shm")
    if room.f_bavail * room.f_frsize < 6 << 30:
        pytest.skip("needs 6 GiB of /dev/shm")
    node = serve("--max-objects=100000", memory="4200MiB")
    filler = os.urandom(MIB - 8)
    put = spawn("put", "-a", node.address, "huge", stdin=subprocess.PIPE)
    for index in range(4097):
        put.stdin.write(index.to_bytes(8, "big") + filler)
    put.stdin.close()
    assert put.wait() == 0
    get = spawn("get", "-a", node.address, "huge")
    for index in range(4097):
        assert get.stdout.read(MIB) == index.to_bytes(8, "big") + filler
    assert get.stdout.read() == b""
    assert node("get", "huge", "--offset=4GiB", "--length=8") == (4096).to_bytes(8, "big")


def test_put_reads_standard_input_from_where_it_stands(node, tmp_path):
    value = os.urandom(2 * MIB)
    (tmp_path / "in").write_bytes(value)
    with (tmp_path / "in").open("rb", buffering=0) as source:
        source.seek(5)
        node("put", "key", stdin=source)
    assert node("get", "key") == value[5:]


def test_an_endless_input_is_refused(node):
    assert "larger than" in node.complaint("put", "key", "/dev/zero")


def test_an_unreadable_input_leaves_the_old_value(node, tmp_path):
    node("put", "key", "--value", "old")
    assert "No such file" in node.complaint("put", "key", tmp_path / "absent", code=LOCAL)
    assert "directory" in node.complaint("put", "key", tmp_path, code=LOCAL)
    node("put", "key", preexec_fn=lambda: os.close(0), code=LOCAL)
    assert node("get", "key") == b"old"


def test_an_interrupted_put_stores_no_part_of_its_input(node, spawn):
    put = spawn("put", "-a", node.address, "key", stdin=subprocess.PIPE)
    put.stdin.write(bytes(4 * MIB))  # More than a pipe holds, so `put` is reading by the end.
    put.stdin.flush()
    put.send_signal(signal.SIGINT)
    put.stdin.close()
    assert put.wait() == 130
    node("exists", "key", code=MISS)


@pytest.mark.parametrize(
    ("flags", "expected"),
    [
        (["--offset=2"], b"23456789"),
        (["--offset=2", "--length=3"], b"234"),
        (["--length=1KiB"], b"0123456789"),
        (["--length=0"], b""),
        (["--offset=11"], b""),
    ],
)
def test_get_gives_the_range_asked_for(node, flags, expected):
    node("put", "key", "--value", "0123456789")
    assert node("get", "key", *flags) == expected


def test_a_miss_leaves_the_output_file_alone(node, tmp_path):
    (tmp_path / "out").write_text("precious")
    assert "no such key" in node.complaint("get", "absent", tmp_path / "out", code=MISS)
    assert [(path.name, path.read_text()) for path in tmp_path.iterdir()] == [("out", "precious")]


def test_get_replaces_the_target_of_a_link_and_keeps_its_mode(node, tmp_path):
    (tmp_path / "target").touch(mode=0o600)
    (tmp_path / "link").symlink_to("target")
    node("put", "key", "--value", "new")
    node("get", "key", tmp_path / "link")
    assert (tmp_path / "target").read_text() == "new"
    assert (tmp_path / "target").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("command", ["get", "exists", "rm", "ls"])
def test_a_dead_node_is_not_a_miss(node, command):
    node.process.kill()
    node.process.wait()
    assert node.address in node.complaint(command, "key", "--timeout=100ms", code=UNAVAILABLE)


def test_if_absent_leaves_an_existing_key(node):
    node("put", "key", "--value", "first", "--if-absent")
    node("put", "key", "--value", "second", "--if-absent", code=EXISTS)
    assert node("get", "key") == b"first"


@pytest.mark.parametrize("size", [10, 9 * MIB])
def test_only_whole_delivered_reads_use_up_an_object(node, size):
    value = os.urandom(size)
    node("put", "key", "--reads=2", input=value)
    assert node("get", "key", "--length=5") == value[:5]
    assert "No space" in node.complaint("get", "key", "/dev/full", code=LOCAL)
    assert [node("get", "key"), node("get", "key")] == [value, value]
    wait_for(lambda: node("ls") == b"")


def test_a_ttl_removes_a_kept_object(node):
    node("put", "key", "--value", "x", "--keep", "--ttl=50ms")
    wait_for(lambda: node("ls") == b"")


def test_a_full_node_says_why_and_a_waiting_put_gets_freed_room(node, spawn, tmp_path):
    (tmp_path / "big").write_bytes(bytes(20 * MIB))
    node("put", "first", tmp_path / "big", "--keep")
    assert "kept" in node.complaint("put", "second", tmp_path / "big", code=FULL)
    assert b"1 puts refused" in node("stat")
    waiting = spawn("put", "-a", node.address, "second", tmp_path / "big", "--wait=1m")
    wait_for(lambda: node.figure("room_waiters") == 1)
    node("rm", "first")
    assert waiting.wait() == 0


def test_get_waits_for_a_key_until_it_comes_or_is_interrupted(node, spawn):
    patient, impatient = (spawn("get", "-a", node.address, "key", "--wait=1m") for _ in range(2))
    wait_for(lambda: node.figure("key_waiters") == 2)
    impatient.send_signal(signal.SIGINT)
    assert impatient.wait() == 130
    node("put", "key", "--value", "here")
    assert patient.communicate()[0] == b"here"


def start_blocked_get(node, spawn, value):
    node("put", "key", input=value)
    get = spawn("get", "-a", node.address, "key", bufsize=0)
    assert get.stdout.read(1) == value[:1]
    return get


def test_a_slow_consumer_gets_one_version_through_an_overwrite(serve, spawn):
    node = serve("--lease-ttl=1s")
    value = os.urandom(12 * MIB)
    get = start_blocked_get(node, spawn, value)
    node("put", "key", "--value", "newer")
    wait_for(lambda: node.figure("renewals") >= 5)
    assert get.communicate()[0] == value[1:]
    assert get.returncode == 0


@pytest.mark.parametrize("overwritten", [False, True])
def test_a_get_that_loses_its_lease_resumes_only_on_the_same_version(serve, spawn, overwritten):
    node = serve("--lease-ttl=1s", "--max-clock-skew=200ms")
    value = os.urandom(12 * MIB)
    get = start_blocked_get(node, spawn, value)
    get.send_signal(signal.SIGSTOP)
    wait_for(lambda: node.figure("leased_bytes") == 0)
    if overwritten:
        node("put", "key", input=os.urandom(12 * MIB))
    get.send_signal(signal.SIGCONT)
    received = value[:1] + get.communicate()[0]
    assert value.startswith(received)
    assert (get.returncode, received == value) == ((CHANGED, False) if overwritten else (0, True))


def test_a_closed_pipe_ends_get_and_releases_its_lease(serve, spawn):
    node = serve("--lease-ttl=10m")
    get = start_blocked_get(node, spawn, bytes(12 * MIB))
    get.stdout.close()
    assert get.wait() == 141
    wait_for(lambda: node.figure("leased_bytes") == 0)


def test_a_get_whose_last_write_fails_gives_its_read_back(serve, spawn):
    node = serve("--lease-ttl=10m")
    node("put", "key", "--reads", "1", input=bytes(3 * MIB))  # One write, which no pipe holds.
    get = spawn("get", "-a", node.address, "key", bufsize=0)
    get.stdout.read(1)
    get.stdout.close()
    assert get.wait() == 141
    wait_for(lambda: node.figure("kept_bytes") == 3 * MIB)


def test_rm_removes_what_it_finds_and_names_the_rest(node):
    for key in ["a", "b", "c"]:
        node("put", key, "--value", "x")
    assert "'absent'" in node.complaint("rm", "a", "absent", "b", code=MISS)
    assert node("ls") == b"c\n"


def test_prefixes_select_keys_and_an_empty_one_removes_nothing(node):
    for key in ["step-1/a", "step-1/b", "step-2/a"]:
        node("put", key, "--value", "x")
    assert sorted(node("ls", "step-1/").split()) == [b"step-1/a", b"step-1/b"]
    assert "--all" in node.complaint("rm", "--prefix", "")
    assert node("rm", "--prefix", "step-1/") == b"removed 2\n"
    assert node("rm", "--all") == b"removed 1\n"
    assert json.loads(node("ls", "--json")) == []


@pytest.mark.parametrize("key", ["stat", "[a,b]", "-x", "++", "a b", "鍵"])
def test_keys_that_look_like_syntax_are_keys(node, key):
    for each in ["a", "b", "other", key]:
        node("put", "--value", each, "--", each)
    assert node("get", "--", key) == key.encode()
    node("rm", "--", "other", key)
    assert sorted(node("ls").split()) == [b"a", b"b"]


def test_binary_keys_are_listed_as_text_that_leads_back_to_them(node):
    key = b"\x1b[2J\n\xff\x00\\"
    node("put", "--escaped", r"\x1b[2J\n\xff\x00\\", "--value", "xyz", "--reads=3")
    (line,) = node("ls").decode("ascii").splitlines()
    assert line.isprintable()
    (entry,) = json.loads(node("ls", "--json").decode("ascii"))
    assert (bytes.fromhex(entry["key_hex"]), entry["size"], entry["reads_left"]) == (key, 3, 3)
    assert node("ls", "--long").split()[::2] == [b"3", b"reads=3"]
    assert node("get", "--escaped", line) == b"xyz"


@pytest.mark.parametrize(
    ("args", "named"),
    [
        ([], "command"),
        (["fetch"], "fetch"),
        (["get"], "key"),
        (["get", "key", "--wait=5"], "--wait"),
        (["get", "key", "--offset=-1"], "--offset"),
        (["get", "key", "--transport=rdma"], "rdma"),
        (["get", "key", "--address=localhost:99999"], "99999"),
        (["get", "-e", "\\q"], "escape"),
        (["get", "k" * 1025], "1024"),
        (["put", "key", "--reads=-1"], "--reads"),
        (["put", "key", "--ttl=0s"], "--ttl"),
        (["put", "key", "file", "--value=x"], "--value"),
        (["rm"], "keys"),
        (["rm", "key", "--prefx", "a"], "--prefx"),
    ],
)
def test_bad_arguments_are_named(node, args, named):
    assert named in complaint(*args, env={"LEASEHOLD_ADDRESS": node.address}, input=b"")
