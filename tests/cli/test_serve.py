"""serve, its settings, and wipe."""

import re
import resource
import signal
import subprocess

import pytest

from .conftest import LOCAL, MIB, MISS, ROOT, UNAUTHORIZED, complaint, run

LISTEN = "--listen=127.0.0.1:0"


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_stops_it_cleanly_with_only_the_ready_line_printed(node, how):
    node.process.send_signal(how)
    assert node.process.communicate()[0] == b""
    assert node.process.returncode == 0


def test_it_raises_its_file_limit(serve):
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    node = serve(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (256, hard)))
    assert resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE) == (hard, hard)


def test_a_segment_keeps_objects_until_it_is_wiped(serve, segment):
    node = serve("--segment", segment)
    node("put", "key", "--value", "kept")
    assert "in use" in complaint("wipe", segment)
    node.process.kill()
    node.process.wait()
    node = serve("--segment", segment)
    assert node("get", "key") == b"kept"
    node.process.terminate()
    node.process.wait()
    run("wipe", "--segment", segment)
    serve("--segment", segment)("get", "key", code=MISS)


def test_wipe_leaves_other_files_alone(tmp_path):
    (tmp_path / "thesis").write_text("years of work" * 1000)
    assert "thesis" in complaint("wipe", tmp_path / "thesis")
    assert (tmp_path / "thesis").read_text() == "years of work" * 1000


def test_only_holders_of_the_secret_get_in(serve, tmp_path):
    for name, text in {"saved": "s" * 32 + "\r\n", "bare": "s" * 32, "wrong": "w" * 32}.items():
        (tmp_path / name).write_text(text)
    node = serve("--secret-file", tmp_path / "saved")
    node("put", "key", "--value", "x", "--secret-file", tmp_path / "bare")
    assert node("get", "key", env={"LEASEHOLD_SECRET_FILE": str(tmp_path / "saved")}) == b"x"
    node("get", "key", "--secret-file", tmp_path / "wrong", code=UNAUTHORIZED)
    node("get", "key", code=UNAUTHORIZED)


def test_every_command_refuses_a_short_secret(node, tmp_path):
    (tmp_path / "short").write_text("s" * 15 + "\n")
    flag = f"--secret-file={tmp_path / 'short'}"
    said = complaint("serve", LISTEN, "--memory=16MiB", flag)
    assert "the secret must be 16 bytes or more" in said
    assert node.complaint("get", "key", flag) == said


def test_a_flag_overrides_a_variable_which_overrides_the_file(service, tmp_path):
    config = tmp_path / "node.toml"
    config.write_text('memory = "16MiB"\nlease-ttl = "11s"\nmax-clock-skew = "4s"')
    variables = {"LEASEHOLD_LEASE_TTL": "12s", "LEASEHOLD_MAX_CLOCK_SKEW": "3s"}
    node = service("serve", LISTEN, "--config", config, "--max-clock-skew=2s", env=variables)
    figures = ["memory_bytes", "lease_ttl_seconds", "max_clock_skew_seconds"]
    assert [node.figure(name) for name in figures] == [16 * MIB, 12, 2]


@pytest.mark.parametrize(
    "text",
    [
        '\ufeffmemory = "16MiB"\r\nlease-ttl = "90s"\r\n',
        "# Node\n\n  Memory\t= '16 mib'  # room\nLEASE_TTL = '1m 30s'",
        'memory = 16_777_216\n"lease_ttl" = "1.5m"\nallow-unauthenticated = false\nthreads = 1',
    ],
)
def test_a_file_is_read_as_people_save_it(service, tmp_path, text):
    (tmp_path / "node.toml").write_bytes(text.encode())
    node = service("serve", LISTEN, env={"LEASEHOLD_CONFIG": str(tmp_path / "node.toml")})
    assert [node.figure("memory_bytes"), node.figure("lease_ttl_seconds")] == [16 * MIB, 90]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (b'\nlease-tll = "1s"', ":2: unknown setting 'lease-tll'; did you mean lease-ttl?"),
        (b'colour = "red"', ":1: unknown setting 'colour'"),
        (b'lease-ttl = "1s"\nlease_ttl = "2s"', "lease-ttl is also set at"),
        (b"lease-ttl = 30", ":1: lease-ttl: '30' is not a time"),
        (b'memory = "4G"', ":1: memory: '4G' is not a size"),
        (b'memory = ["4GiB", "8GiB"]', "'4GiB,8GiB' is not a size"),
        (b"memory = 4GiB", "in quotes"),
        (b'[serve]\nmemory = "4GiB"', "'serve' is a section"),
        (b'\neviction = "random"', ":2: eviction: "),
        (b'lease-ttl = "25h"', ":1: lease-ttl: "),
        (b'memory = "1KiB"', ":1: memory: "),
        (b"threads = 999", ":1: threads: "),
        (b'metrics = "9400"', ":1: metrics: "),
        (b'secret-file = "/no/such/file"', ":1: secret-file: "),
        (b'etcd = "etcd:2379"', ":1: etcd: "),
        (b'etcd = "http://127.0.0.1:1"\ncopies = 9', ":2: copies: "),
        (b"etcd = []", "etcd: it names no URL"),
        (b'secret-file = ""', "secret-file: it is empty"),
        ('memory = "4GiB"'.encode("utf-16"), "UTF-8"),
    ],
)
def test_a_mistake_in_the_file_is_named(tmp_path, text, expected):
    (tmp_path / "node.toml").write_bytes(text)
    assert expected in complaint("serve", LISTEN, "--config", tmp_path / "node.toml")


@pytest.mark.parametrize(
    ("flag", "expected"),
    [
        ("--memroy=1GiB", "--memroy"),
        ("--threads=-1", "--threads"),
        ("--log-level=loud", "loud"),
        ("--allow-unauthenticated=maybe", "'maybe' is neither"),
        ("--eviction=random", "random"),
        ("--lease-ttl=0", "ttl"),
        ("--metrics=9090", "metrics: '9090'"),
        ("--secret-file=/nonexistent", "/nonexistent"),
        ("--secret-file=/dev/null", "/dev/null"),
        ("--advertise=0.0.0.0:7400", "wildcard"),
        ("--advertise=[::]:7400", "wildcard"),
        ("--advertise=0:7400", "wildcard"),
        ("--advertise=localhost:0", "the port, not 0"),
        ("--advertise=not..a..name:7400", "cannot resolve"),
        ("--socket-dir=/nonexistent", "socket in /nonexistent"),
        ("--config=/dev/zero", "too large"),
    ],
)
def test_a_bad_flag_is_named(flag, expected):
    assert expected in complaint("serve", LISTEN, "--memory=16MiB", flag).lower()


def test_a_secret_that_comes_through_a_pipe_in_parts_is_read_whole(serve, tmp_path):
    (tmp_path / "whole").write_text("a" * 16 + "b" * 16)
    node = serve("--secret-file", tmp_path / "whole")
    writer = ["sh", "-c", f"printf {'a' * 16}; sleep 0.3; printf {'b' * 16}"]
    with subprocess.Popen(writer, stdout=subprocess.PIPE) as pipe:
        node("put", "key", "--value", "x", "--secret-file=/dev/stdin", stdin=pipe.stdout)


def test_memory_and_a_named_file_are_required():
    assert "--memory" in complaint("serve", LISTEN)
    assert "/nonexistent" in complaint("serve", LISTEN, "--config=/nonexistent", code=LOCAL)


@pytest.mark.parametrize("flags", [[], ["--allow-unauthenticated=false"]])
def test_it_will_not_listen_beyond_loopback_without_a_secret(flags):
    message = complaint("serve", "--listen=0.0.0.0:0", "--memory=16MiB", *flags)
    assert "--allow-unauthenticated" in message


def test_the_switch_that_permits_that_needs_no_value(serve):
    assert serve("--allow-unauthenticated").figure("ready")


def test_a_mistyped_variable_is_an_error_but_a_foreign_one_is_not(serve):
    message = complaint("serve", LISTEN, "--memory=16MiB", env={"LEASEHOLD_LEASE_TL": "1s"})
    assert "LEASEHOLD_LEASE_TL; did you mean LEASEHOLD_LEASE_TTL" in message
    foreign = {"LEASEHOLD_SERVICE_HOST": "x", "LEASEHOLD_PORT": "x"}
    assert "LEASEHOLD_SERVICE_HOST" in serve(env=foreign).log


def serve_flags():
    return set(re.findall(r"^  (?:-\w,)?--([a-z-]+)", run("serve", "-h").stdout.decode(), re.M))


def test_every_option_of_a_node_has_a_flag():
    headers = (ROOT / "src/node/node.h").read_text() + (ROOT / "src/control/options.h").read_text()
    structs = "".join(re.findall(r"struct \w+Options \{.*?\n\};", headers, re.S))
    fields = set(re.findall(r"^  [\w:<>]+ (\w+)[ ;]", structs, re.M)) - {"cluster", "secret"}
    assert len(fields) > 20
    assert {name.replace("_", "-") for name in fields} <= serve_flags()


def test_the_manual_and_the_sample_file_name_real_settings():
    manual = (ROOT / "docs/reference/cli.md").read_text().split("## serve")[1].split("\n## ")[0]
    assert set(re.findall(r"`--([a-z-]+)", manual)) == serve_flags() - {"help"}
    sample = (ROOT / "deploy/leasehold.toml").read_text()
    assert set(re.findall(r"^(\S+) =", sample, re.M)) <= serve_flags()
