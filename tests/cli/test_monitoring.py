"""stat, top, the HTTP endpoints, and the files in deploy/ that depend on them."""

import fcntl
import json
import os
import pickle
import re
import resource
import signal
import socket
import struct
import subprocess
import sys
import termios
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

import leasehold

from .conftest import MIB, PROGRAM, ROOT, complaint, wait_for

METRICS = "--metrics=127.0.0.1:0"


def promtool(*args, **kwargs):
    subprocess.run(["promtool", *args], text=True, check=True, **kwargs)


def samples(service):
    lines = service.http("/metrics")[1].splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in pairs}


def dashboard_queries():
    panels = json.loads((ROOT / "deploy/dashboard.json").read_text())["panels"]
    return [target["expr"] for panel in panels for target in panel["targets"]]


def shown_on(terminal):
    """All that was written, once the other end is closed. One read may give only a part."""
    shown = b""
    with suppress(OSError):
        while part := os.read(terminal, 4096):
            shown += part
    os.close(terminal)
    return shown


@pytest.fixture
def member(service):
    return service("up", "--nodes=1", "--memory=16MiB", "--metrics-port=0")


def test_they_say_why_puts_are_refused_and_who_is_to_blame(serve):
    node = serve(METRICS, "--lease-ttl=10m")
    hoarder = leasehold.Client(node.address, name='hoarder"\n\x1b[2J', release=False)
    hoarder.put("leased", bytes(16 * MIB))
    hoarder.get("leased")
    hoarder.put("kept", bytes(8 * MIB), keep=True)
    with pytest.raises(leasehold.Full):
        hoarder.put("refused", bytes(16 * MIB))
    wait_for(lambda: samples(node)["leasehold_awaiting_expiry_bytes"] >= 16 * MIB)

    now = samples(node)
    assert now["leasehold_puts_refused_total"] == 1
    assert now["leasehold_kept_bytes"] == pytest.approx(8 * MIB, rel=0.01)
    assert now[r'leasehold_client_grants_total{client="hoarder\\\"\\n\\x1b[2J"}'] == 1
    promtool("check", "metrics", input=node.http("/metrics")[1])
    text = node("stat").decode("ascii")
    assert "1 puts refused, 0 waiting. Memory is 50% leased (50% overdue), 25% kept" in text
    assert re.search(r"hoarder\S+ +connected +16 MiB +1\n", text)
    assert "\x1b" not in text + node.log


HOLDER = """
import sys, leasehold
client = leasehold.Client(sys.argv[1], name="crashes", transport="tcp")
keys = [f"large{i}" for i in range(32)]
leases = client.lease_many(keys)
print(flush=True)
sys.stdin.read()
"""


def test_a_crashed_client_is_named_until_its_leases_end(service):
    cluster = service("up", "--nodes=8", "--memory=16MiB", "--lease-ttl=5s")
    tidy = leasehold.Client(cluster.address, name="tidy")
    tidy.put_many({"small": b"x"} | {f"large{i}": bytes(MIB // 4) for i in range(32)})

    def holders():
        leased = Counter()
        for client in (client for node in cluster.stats() for client in node["clients"]):
            leased[client["name"], client["connected"]] += client["leased_bytes"]
        return +leased

    command = [sys.executable, "-c", HOLDER, cluster.address]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        # A slow lookup is sent to the other copy too, and the spare lease is released afterwards.
        wait_for(lambda: holders() == {("crashes", True): 8 * MIB})
        holder.kill()
    leases = tidy.lease_many(["small"] * 50)
    stranger = leasehold.Client(cluster.address)
    for _ in range(3):
        stranger.release(leases[0].token)
    wait_for(lambda: holders() == {("crashes", False): 8 * MIB, ("tidy", True): 49})
    assert re.search(r"crashes +gone +8 MiB", cluster("stat").decode())
    assert b" leased " in cluster("ls", "--long", "large31")
    wait_for(lambda: not holders())
    wait_for(lambda: b" evictable " in cluster("ls", "--long", "large31"))


def test_the_histogram_counts_each_release_that_frees_memory(serve):
    node = serve(METRICS)
    node("put", "key", "--value", "x")
    node("get", "key")
    wait_for(lambda: samples(node)['leasehold_release_to_free_seconds_bucket{le="+Inf"}'] == 1)


def test_each_wait_shows_under_its_phase_on_the_node_and_in_the_clients_log(member, capfd):
    client = leasehold.Client(member.address, log_slow=0.25)
    queue = client.queue("q", limit=10)
    queue.put(bytes(10))
    client.put("kept", bytes(10 * MIB), reads=2)
    client.get("kept")

    def timed(figure):
        pattern = re.compile(rf'leasehold_(?:put|get)_seconds_{figure}{{phase="(\w+)"}}')
        return {m[1]: x for name, x in samples(member).items() if (m := pattern.match(name))}

    assert timed("count").items() >= {"receive": 2, "copy": 2, "limit": 0, "key": 0}.items()
    assert timed("count")["lookup"] and timed("count")["count"]
    for phase, logged, call in [
        ("limit", "queue put 'q'", lambda: queue.put(b"x", wait=0.3)),
        ("room", "put 'more'", lambda: client.put("more", bytes(10 * MIB), wait=0.3)),
        ("key", r"get of 2 'a\n'", lambda: client.get_many(["a\n", "b"], wait=0.3)),
        ("item", "take 'empty'", lambda: client.queue("empty").take(wait=0.3)),
    ]:
        before = timed("sum")[phase]
        with suppress(leasehold.Full):
            call()
        wait_for(lambda phase=phase, before=before: timed("sum")[phase] > before)
        assert re.search(rf"slow {re.escape(logged)} took .* {phase} \d", capfd.readouterr().err)


def test_a_slow_call_names_the_node_that_it_waited_for(node, capfd):
    client = pickle.loads(pickle.dumps(leasehold.Client(node.address, timeout=1, log_slow=0.9)))
    client.put("key", b"x")
    node.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
    with pytest.raises(leasehold.Unavailable):
        client.put("key", b"y")
    node.process.send_signal(signal.SIGCONT)
    assert re.search(rf"slow put 'key' .*requests .* for {node.address}", capfd.readouterr().err)


def test_slow_calls_are_logged_only_on_request_and_not_in_floods(node, capfd, monkeypatch):
    def lines():
        client = leasehold.Client(node.address)
        for _ in range(2000):
            client.get("key")
        return len(capfd.readouterr().err.splitlines())

    assert lines() == 0
    monkeypatch.setenv("LEASEHOLD_LOG_SLOW", "1ns")
    wait_for(lines)
    assert lines() < 1000
    monkeypatch.setenv("LEASEHOLD_LOG_SLOW", "soon")
    with pytest.raises(leasehold.InvalidArgument, match="LEASEHOLD_LOG_SLOW"):
        lines()


def test_top_shows_rates_and_outlasts_the_node(node, spawn):
    node("put", "key", "--value", "x")
    frames = node("top", "--count=2", "--interval=20ms").decode()
    assert len(re.findall(rf"PER SECOND.*\n{node.address} +0 B +0 ", frames)) == 2
    top = spawn("top", "-a", node.address, "--interval=20ms", "--timeout=1s", text=True)
    assert any("PER SECOND" in line for line in top.stdout)
    node.process.kill()
    assert any("no answer" in line for line in top.stdout)
    top.send_signal(signal.SIGINT)
    assert top.wait() == 0


def test_top_keeps_a_troubled_node_on_a_small_screen(service):
    cluster = service("up", "--nodes=5", "--memory=16MiB", "--copies=1")
    cluster("put", "key", "--keep", input=bytes(8 * MIB))
    (fullest,) = (node["address"] for node in cluster.stats() if node["objects"])
    ours, theirs = os.openpty()
    fcntl.ioctl(theirs, termios.TIOCSWINSZ, struct.pack("4H", 24, 120, 0, 0))
    subprocess.run([PROGRAM, "top", "-a", cluster.address, "--count=1"], stdout=theirs, check=True)
    os.close(theirs)
    lines = shown_on(ours).decode().splitlines()
    assert lines[1].startswith(fullest)
    assert re.match(r"all 5 +5 up +1 +80 MiB", lines[4])


def test_a_long_command_shows_progress_on_a_terminal(node, spawn):
    ours, theirs = os.openpty()
    spawn("get", "-a", node.address, "key", "--wait=1m", stderr=theirs)
    os.close(theirs)
    assert b"waiting for the key" in os.read(ours, 100)
    os.close(ours)


def test_a_node_without_its_etcd_is_healthy_but_not_ready(serve):
    with socket.socket() as unanswered:
        unanswered.bind(("127.0.0.1", 0))
        etcd = f"--etcd=http://127.0.0.1:{unanswered.getsockname()[1]}"
        node = serve(METRICS, etcd, "--segment=none", wait=False)
        wait_for(lambda: node.http("/readyz") == (503, "not a member, or catching up\n"))
        assert node.http("/healthz") == (200, "ok\n")
        assert samples(node)["leasehold_cluster_etcd_reachable"] == 0
        assert "leasehold_cluster_lost_partitions_total" not in samples(node)
        node.process.terminate()
        assert node.process.communicate()[0] == b""


def test_endpoints_answer_beside_thousands_of_connections(serve):
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    node = serve(METRICS)
    host, port = node.address.split(":")
    with ExitStack() as connections:
        for _ in range(2000):
            connections.enter_context(socket.create_connection((host, int(port))))
        wait_for(lambda: len(list(Path(f"/proc/{node.process.pid}/fd").iterdir())) > 2000)
        assert node.http("/readyz") == (200, "ready\n")
        assert node.http("/other")[0] == 404


def test_two_nodes_cannot_share_a_metrics_port(serve):
    taken = re.search(r"metrics at http://(\S+)/", serve(METRICS).log)[1]
    flags = ["--listen=127.0.0.1:0", "--memory=16MiB", "--metrics", taken]
    assert "in use" in complaint("serve", *flags)


def test_every_statistic_is_exported_and_documented(member):
    (stats,) = member.stats()
    exported = set(re.findall(r"# TYPE leasehold_(\w+?)(?:_total)? ", member.http("/metrics")[1]))
    numbers = {name for name, value in stats.items() if isinstance(value, int | float)} - {"up"}
    assert numbers | {f"cluster_{name}" for name in stats["cluster"]} <= exported
    documented = set(re.findall(r"`(\w+)`", (ROOT / "docs/reference/metrics.md").read_text()))
    assert set(stats) | set(stats["cluster"]) <= documented


def test_alerts_and_the_dashboard_use_metrics_that_exist(member):
    holder = leasehold.Client(member.address, release=False)
    holder.put("key", b"x")
    holder.get("key")
    holder.queue("q").put(b"x")
    used = (ROOT / "deploy/alerts.yml").read_text() + " ".join(dashboard_queries())
    exported = {name.partition("{")[0] for name in samples(member)}
    assert set(re.findall(r"leasehold_\w+", used)) <= exported


def test_the_dashboards_queries_parse(tmp_path):
    rules = [
        {"record": f"query:{number}", "expr": query.replace("$__rate_interval", "1m")}
        for number, query in enumerate(dashboard_queries())
    ]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    promtool("check", "rules", tmp_path / "rules.yml")


# For each alert, the series that should set it off. "0+60x30" rises by 60 a minute for 30 minutes.
TROUBLE = {
    "LeaseholdNodeDown": {"up": "0x30"},
    "LeaseholdNodeNotReady": {"leasehold_ready": "0x30"},
    "LeaseholdEtcdUnreachable": {"leasehold_cluster_etcd_reachable": "0x30"},
    "LeaseholdPutsRefused": {"leasehold_puts_refused_total": "0+60x30"},
    "LeaseholdMemoryAwaitsExpiry": {"leasehold_awaiting_expiry_bytes": "5000000x30"},
    "LeaseholdMemoryKept": {"leasehold_kept_bytes": "16000000x30"},
    "LeaseholdEvictsUnread": {"leasehold_evicted_unread_total": "0+60x30"},
    "LeaseholdSlowRelease": {'leasehold_release_to_free_seconds_bucket{le="+Inf"}': "0+60x30"},
    "LeaseholdPartitionsInOneRack": {"leasehold_cluster_partitions_in_one_rack": "7x30"},
    "LeaseholdCopiesMissing": {"leasehold_cluster_copies_missing": "7x30"},
    "LeaseholdRepairHasNoRoom": {"leasehold_cluster_partitions_no_room": "7x30"},
    "LeaseholdPartitionsUnavailable": {"leasehold_cluster_partitions_unavailable": "7x30"},
    "LeaseholdDataLost": {"leasehold_cluster_lost_partitions_total": "0x25 7x5"},
    "LeaseholdOnlyCopiesDown": {"leasehold_cluster_single_partitions_absent": "7x30"},
    "LeaseholdOnlyCopiesLost": {"leasehold_cluster_lost_single_partitions_total": "0x25 7x5"},
    "LeaseholdSlowCopies": {'leasehold_put_seconds_bucket{phase="copy",le="+Inf"}': "9+60x30"},
    "LeaseholdQueueItemsSetAside": {'leasehold_queue_set_aside{queue="q"}': "2x30"},
    "LeaseholdQueueItemsWait": {'leasehold_queue_oldest_seconds{queue="q"}': "0+60x30"},
    "LeaseholdQueueItemsUnfinished": {'leasehold_queue_unfinished{queue="q"}': "2x30"},
    "LeaseholdQueueWastesItems": {'leasehold_queue_dropped_total{queue="q"}': "0+60x30"},
}


def test_each_alert_fires_for_its_own_trouble_and_none_on_a_healthy_node(member, tmp_path):
    rules = ROOT / "deploy/alerts.yml"
    assert set(re.findall(r"alert: (\w+)", rules.read_text())) == set(TROUBLE)
    assert not leasehold.Client(member.address).queue("q").take()
    healthy = {name: f"{value:f}x30" for name, value in (samples(member) | {"up": 1}).items()}

    def scraped(name):
        metric, _, labels = name.partition("{")
        return metric + '{job="leasehold",' + (labels or "}")

    def case(series, alerts):
        firing = {
            "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": "30m",
            "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in alerts],
        }
        inputs = [{"series": scraped(name), "values": values} for name, values in series.items()]
        return {"interval": "1m", "input_series": inputs, "promql_expr_test": [firing]}

    cases = [case(healthy, [])] + [case(healthy | bad, [name]) for name, bad in TROUBLE.items()]
    busy = {"unfinished": "2x30", "dropped_total": "0+6x30", "done_total": "0+60x30"}
    busy = {f'leasehold_queue_{name}{{queue="q"}}': values for name, values in busy.items()}
    cases.append(case(healthy | busy, []))
    for lost, alerts in {
        "0x2 _x24 7x3": ["LeaseholdDataLost"],  # Every node was down, and came back empty.
        "_x20 0x5 7x5": ["LeaseholdDataLost"],  # The cluster is new.
        "7x2 _x24 7x3": [],
        "7x20 _x6 7x3": [],
        "0x5 7x25": [],
    }.items():
        cases.append(case(healthy | {"leasehold_cluster_lost_partitions_total": lost}, alerts))
    (tmp_path / "cases.yml").write_text(json.dumps({"rule_files": [str(rules)], "tests": cases}))
    promtool("test", "rules", tmp_path / "cases.yml")


def connect_to_metrics(node):
    host, port = re.search(r"metrics at http://(\S+):(\d+)/", node.log).groups()
    return socket.create_connection((host, int(port)), timeout=5)


@pytest.mark.parametrize(
    ("sent", "status"),
    [
        pytest.param(b"GET /healthz?probe=1 HTTP/1.0\r\n\r\n", b"200", id="query"),
        pytest.param(b"HEAD /metrics HTTP/1.1\r\n\r\n", b"200", id="head"),
        pytest.param(b"GET /readyz HTTP/1.1\r\nContent-Length: 99\r\n\r\n", b"200", id="body"),
        pytest.param(
            b"PUT /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", b"405", id="put"
        ),
        pytest.param(b"GET /".ljust(16 << 10, b"x"), b"400", id="endless line"),
        pytest.param(b"GET / HTTP/1.1\r\n" + b"Abc: d\r\n" * 2046, b"400", id="endless header"),
    ],
)
def test_a_request_is_answered_without_waiting_for_more_of_it(serve, sent, status):
    with connect_to_metrics(serve(METRICS)) as link:
        link.sendall(sent)
        assert link.recv(100).split()[1] == status


def test_silent_connections_hold_up_no_probe_and_take_few_descriptors(serve):
    node = serve(METRICS)
    with ExitStack() as links:
        oldest, *_ = (links.enter_context(connect_to_metrics(node)) for _ in range(300))
        assert node.http("/healthz") == (200, "ok\n")
        assert oldest.recv(1) == b""
