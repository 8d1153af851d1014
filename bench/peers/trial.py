"""Sweeps the peers' settings in the cluster's shape, with and without a proxy."""

import os
import sys
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from cluster import SMALL_SLABS, relay, shape
from context import Context, Figures
from servers import ROOT, Options, Servers, Setup, running
from setups import clients, scaled

CONTEXT = Context(
    ROOT / "build/leasehold", scaled(20) << 30, "", "", Path("/dev/null"), [], 1, {}, []
)
LUA = """
function mcp_config_pools()
  mcp.backend_read_timeout(30)
  local pools = {}
  for copy = 0, 1 do
    local backends = {}
    for port = 7000 + copy, 7000 + SERVERS - 1, 2 do
      table.insert(backends, mcp.backend("b" .. port, "127.0.0.1", port))
    end
    local by_tag = {dist = mcp.dist_jump_hash, filter = "tags", filter_conf = "{}"}
    pools["copy" .. copy + 1] = mcp.pool(backends, by_tag)
  end
  return pools
end
function mcp_config_routes(pools)
  local put = mcp.funcgen_new()
  local both = {put:new_handle(pools.copy1), put:new_handle(pools.copy2)}
  put:ready({f = function(call)
    return function(r)
      call:enqueue(r, both)
      call:wait_cond(2, mcp.WAIT_ANY)
      local first = call:res_any(both[1])
      return first:ok() and call:res_any(both[2]) or first
    end
  end})
  mcp.attach(mcp.CMD_MS, put)
  local get = mcp.funcgen_new()
  local one = get:new_handle(pools.copyCOPY)
  get:ready({f = function(call) return function(r) return call:enqueue_and_wait(r, one) end end})
  mcp.attach(mcp.CMD_MG, get)
end
"""


def show(label: str, f: Figures) -> None:
    names = ["messages_per_object", "switches_per_object", "cpu_us_per_object"]
    names += ["client_cpu_us_per_object", "machine_stolen_share"]
    rate = f.get("relayed_per_second") or f.get("puts_per_second", 0)
    costs = " ".join(f"{f.get(name, 0):.3g}" for name in names)
    wait = f.get("put_wait_p99_us", 0) / 1000
    wait_r = f.get("read_wait_p99_us", 0) / 1000
    print(
        f"{label}: {rate / 1000:.0f}k {costs} p{wait:.1f} r{wait_r:.0f} L{f.get('faults')}",
        flush=True,
    )


def closed(writers: int, readers: int, group: int = 1, delete: bool = False) -> dict[str, Options]:
    run = clients(writers, readers, delete) | {"group": group, "duration": "3s"}
    return {f"{writers}+{readers} g{group}{'d' * delete}": run}


def fixed(rate: int, writers: int, readers: int, group: int = 1) -> dict[str, Options]:
    run = clients(writers, readers) | {
        "group": group,
        "duration": "3s",
        "rate": scaled(rate * 1000),
    }
    return {f"@{writers}+{readers} g{group}": run}


def sweep(name: str, setup: Setup, *runs: dict[str, Options]) -> None:
    every = {" " * n + label: run for n, each in enumerate(runs) for label, run in each.items()}
    for label, figures in relay(CONTEXT, setup, every):
        show(f"{name} {label.strip()}", figures)


def proxy(servers: Servers, kind: str, index: int, threads: int, count: int) -> str:
    port = 7200 + 2 * index
    config = servers.folder / f"{index}.conf"
    if kind == "memcached":
        config.write_text(LUA.replace("SERVERS", str(count)).replace("COPY", str(1 + index % 2)))
        program = ROOT / "build/peers/memcached/memcached"
        options = [
            "-u",
            "root",
            "-t",
            threads,
            "-c",
            16384,
            "-R",
            1000,
            "-I",
            "16m",
            "-o",
            f"proxy_config={config}",
        ]
        return servers.start(f"127.0.0.1:{port}", program, "-l", f"127.0.0.1:{port}", *options)
    config.write_text(
        "".join(
            f"pool{copy}:\n  listen: 127.0.0.1:{port + copy}\n  hash: murmur\n  hash_tag: '{{}}'\n"
            "  distribution: modula\n  preconnect: true\n  servers:\n"
            + "".join(f"  - 127.0.0.1:{7000 + n}:1 s{n // 2:02}\n" for n in range(copy, count, 2))
            for copy in (0, 1)
        )
    )
    program = ROOT / "build/peers/nut/usr/sbin/nutcracker"
    options = [
        "-c",
        config,
        "-a",
        "127.0.0.1",
        "-s",
        7400 + index,
        "-m",
        65536,
        "-o",
        f"{config}.log",
    ]
    return f"127.0.0.1:{port}+" + servers.start(f"127.0.0.1:{port + 1}", program, *options)


def layouts() -> None:
    with running(MEMCACHED, CONTEXT.memory) as options:
        count = MEMCACHED.processes
        ring = ",".join(
            f"127.0.0.1:{7000 + n}+127.0.0.1:{7000 + (n + 1) % count}" for n in range(count)
        )
        for n, (name, extra) in enumerate((("pairs", {}), ("ring", {"address": ring}))):
            run = options | extra | closed(16, 32)["16+32 g1"] | ({"fill": "none"} if n else {})
            show(name, CONTEXT.bench("relay", run)[0][1])
        for kind, proxies, threads in [
            ("memcached", 1, 16),
            ("memcached", 4, 4),
            ("memcached", 12, 1),
            ("twemproxy", 4, 1),
            ("twemproxy", 8, 1),
            ("twemproxy", 16, 1),
        ]:
            with ExitStack() as stack:
                servers = Servers(stack, False)
                address = "|".join(proxy(servers, kind, n, threads, count) for n in range(proxies))
                via: Options = {"store": kind, "address": address, "fill": "none"}
                via["helper_pids"] = ",".join(map(str, servers.pids))
                for label, run in (closed(16, 32) | fixed(40, 32, 16)).items():
                    show(
                        f"{kind[:4]} {proxies}x{threads} {label}",
                        CONTEXT.bench("relay", options | via | run)[0][1],
                    )


def roofline() -> None:
    runs: list[Options] = [
        {},
        {"shards": 60},
        {"group": 16},
        {"group": 64},
        {"group": 64, "clients": 24},
    ]
    runs += [{"batch": batch} for batch in (1, 8, 256, 1024)]
    runs += [{"batch": batch, "shards": 60} for batch in (256, 1024)]
    runs += [{"sizes": "17B", "batch": batch} for batch in (1, 8, 64)]
    runs += [{"sizes": "17B", "shards": 60}, {"clients": 24}, {"clients": 96}]
    for run in runs:
        show(
            " ".join(f"{k}={v}" for k, v in run.items()),
            CONTEXT.bench("sockets", run | {"duration": "2s"})[0][1],
        )


MEMCACHED = shape("memcached", 1, {}, SMALL_SLABS)
VALKEY = shape("valkey", 1, {})


def threads_and_clients() -> None:
    crews = [(16, 32), (16, 16), (32, 32), (24, 48), (8, 12)]
    sweep(
        "t1",
        MEMCACHED,
        *(closed(w, r, g) for g in (1, 64) for w, r in crews),
        closed(16, 32, 1, True),
    )
    for name, setup in [
        ("t2", replace(MEMCACHED, threads=2)),
        ("apart", replace(MEMCACHED, apart=True)),
        ("seg", replace(MEMCACHED, extra="--extended=hashpower=17")),
    ]:
        sweep(name, setup, closed(16, 32), closed(16, 32, 64), fixed(70, 32, 24))


def waits() -> None:
    crews = [(32, 24), (64, 24), (32, 12), (64, 12), (64, 8)]
    runs = [fixed(rate, w, r) for rate in (60, 85) for w, r in crews]
    sweep("t1", MEMCACHED, *runs, *(fixed(110, w, r, 64) for w, r in [*crews[:3], (64, 48)]))


def valkey() -> None:
    runs = [closed(16, 32), closed(32, 32), closed(16, 16), closed(16, 32, 1, True)]
    runs += [closed(16, 32, 64), closed(32, 32, 64), closed(16, 32, 64, True)]
    sweep("v1", VALKEY, *runs, *(fixed(30, w, r) for w, r in [(32, 24), (64, 12)]))
    sweep("v2", replace(VALKEY, threads=2), closed(16, 32), closed(16, 32, 64))


def leasehold() -> None:
    setup = shape("leasehold", 2, {}, "--fetch-threads 1")
    sweep("lh", setup, closed(16, 32), closed(16, 32, 16), closed(16, 32, 64))
    sweep("1.6.18", MEMCACHED, closed(16, 32), closed(16, 32, 64))
    os.environ["PATH"] = f"{ROOT}/build/peers/memcached:{os.environ['PATH']}"
    sweep("newer", MEMCACHED, closed(16, 32), closed(16, 32, 64))


def by_reference() -> None:
    shapes: list[Options] = [{}, {"shards": 60}, {"batch": 1024}, {"group": 16}, {"group": 64}]
    ways: list[Options] = [{}, {"refer_from": "4KiB"}, {"refer_from": "32KiB"}]
    ways += [{"refer_from": "32KiB", "huge_pages": False}]
    for run in [
        *(a | b for a in shapes for b in ways),
        ways[2] | {"batch": 256},
        ways[2] | {"group": 64, "clients": 24},
    ]:
        label = " ".join(f"{k[:5]}={v}" for k, v in run.items())
        show(label, CONTEXT.bench("sockets", run | {"duration": "2s"})[0][1])


def few_readers() -> None:
    runs = [
        closed(16, 32),
        closed(24, 16),
        closed(32, 16),
        closed(32, 24),
        closed(32, 32, 64),
        closed(24, 16, 64),
    ]
    runs += [
        fixed(rate, w, r) for rate in (85, 100) for w, r in [(64, 6), (64, 8), (128, 8), (64, 12)]
    ]
    runs += [fixed(135, w, r, g) for g in (16, 64) for w, r in [(64, 8), (64, 16), (128, 16)]]
    sweep("t1", MEMCACHED, *runs)


def valkey_waits() -> None:
    for name, extra in [
        ("plain", ""),
        ("small pages", "--disable-thp yes"),
        (
            "eager",
            "--lazyfree-lazy-eviction no --lazyfree-lazy-server-del no --lazyfree-lazy-user-del no --maxmemory-samples 5",
        ),
    ]:
        runs = [fixed(5, 64, 8), fixed(30, 64, 8), fixed(30, 64, 8, 64), closed(32, 24)]
        sweep(name, replace(VALKEY, extra=extra), *runs)


def leasehold_waits() -> None:
    setup = shape("leasehold", 2, {}, "--fetch-threads 1")
    runs = [closed(16, 32), closed(24, 16), closed(16, 32, 64), closed(24, 16, 64)]
    runs += [fixed(50, 32, 24), fixed(50, 64, 8), fixed(135, 64, 16, 64)]
    sweep("lh2", setup, *runs)
    sweep("lh1", replace(setup, threads=1), *runs)


ROUNDS = [threads_and_clients, layouts, waits, roofline, valkey, leasehold]
ROUNDS += [by_reference, few_readers, valkey_waits, leasehold_waits]
began = time.monotonic()
ROUNDS[int(sys.argv[1])]()
print(f"{time.monotonic() - began:.0f} s")
