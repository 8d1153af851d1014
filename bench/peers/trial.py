"""Trial: where the slowest batches spend their time, under each of the named variants."""
import json, os, subprocess, sys, threading, time, glob
from statistics import mean
from servers import ROOT, Setup, running
import cluster
big = len(os.sched_getaffinity(0)) > 16
prog = ROOT / "build/leasehold"
def control():
    run = wait = 0
    for comm in glob.glob("/proc/[0-9]*/task/*/comm") if big else []:
        try:
            if open(comm).read().strip() in ("control", "mc-worker"):
                a = open(comm[:-4] + "schedstat").read().split(); run += int(a[0]); wait += int(a[1])
        except OSError: pass
    return run, wait
for name in sys.argv[1:]:
    os.environ["TRIAL"] = name
    store = "memcached" if name == "mc" else "leasehold"
    s = Setup(store, False, 1, 60 if big else 10, copies=2, extra=cluster.FLAT_LRU if name == "mc" else "--fetch-threads 1", program=prog)
    with running(s, (30 if big else 5) << 30) as reach:
        def go(o, **env):
            words = [w for k, v in (reach | o).items() for w in ("--" + k.replace("_", "-"), json.dumps(v) if isinstance(v, bool) else str(v))]
            out = subprocess.run([str(prog), "bench", "relay", "--json", *words], stdout=subprocess.PIPE, env=os.environ | env).stdout
            return json.loads(out)["rows"][-1]["figures"]
        c = go(dict(writers=16 if big else 3, readers=32 if big else 5, duration="3s"))
        log = f"/dev/shm/batches{os.getpid()}"
        f = go(dict(writers=64 if big else 10, readers=12 if big else 2, rate=85000 if big else 22000, duration="4s", fill="none"), BATCH_LOG=log)
        rows = sorted([int(x) for x in l.split()] for l in open(log)); os.remove(log)
        rows = sorted((r[1:] for r in rows if r[0] > rows[0][0] + 1e6))
        bad = sum(x[k] for x in (c, f) for k in ("wrong", "failed", "lost"))
        print(f"{name} closed {c['relayed_per_second']/1e3:.1f} cpu {c['cpu_us_per_object']:.0f} | p50 {f['put_wait_p50_us']:.0f} p99 {f['put_wait_p99_us']:.0f} r99 {f['read_wait_p99_us']/1e3:.0f} cpu {f['client_cpu_us_per_object']:.0f}+{f['server_cpu_us_per_object']:.0f} seg {f['segments_per_object']:.1f} sw {f['switches_per_object']:.2f} bad {bad}")
        if name in ("-", "mc"):
            n = len(rows); small = [r[0] for r in rows if r[1] < 512]
            print("  us,KiB,cpu,runq", *([round(mean(x)) for x in zip(*rows[int(a*n):int(b*n)])] for a, b in ((.4, .6), (.98, .998))), "small99", small[len(small)*99//100], flush=True)
