"""trial.py MODES SPEC...   SPEC = program-or-store[,ENV=v][,opt=v]; MODES = closed,thin,reads,search,80 (rate), 80t, 80r"""
import os, sys, subprocess, threading, time, re
if not os.environ.get("IN_NS"):
    os.environ["IN_NS"]="1"
    os.execvp("unshare",["unshare","--net","bash","-c",'ip link set lo up && echo reno >/proc/sys/net/ipv4/tcp_congestion_control && exec "$@"',"x",sys.executable,*sys.argv])
sys.path.insert(0,"bench/peers")
from pathlib import Path
from dataclasses import replace
import cluster
from context import Context
from servers import running
from setups import clients, scaled
mem=scaled(30)<<30
import glob,ctypes,struct
ff=os.open("/tmp/trial-flags",os.O_RDWR|os.O_CREAT); os.pwrite(ff,bytes(256),0)
def own_threads(pid):
    for t in glob.glob(f"/proc/{pid}/task/*"):
        try:
            yield int(t.split("/")[-1]),open(t+"/comm").read().strip()
            for k in open(t+"/children").read().split(): yield from own_threads(k)
        except OSError: pass
dirty=False
def setflags(flags):
    global dirty
    os.pwrite(ff,bytes(chr(i) in flags for i in range(256)),0)
    if not (dirty or set(flags)&set("DE")): return
    dirty=bool(set(flags)&set("DE"))
    ts=[t for t,c in own_threads(os.getpid()) if c in("control","fetch")]; assert ts
    for t in ts: assert 0==ctypes.CDLL(None).syscall(314,t,struct.pack("IIQiIQQQ",48,3 if "D" in flags else 0,0,0,0,200000 if "E" in flags else 0,0,0),0)
for spec in sys.argv[2:]:
    name,*rest=spec.split(",")
    kv=dict(x.split("=") for x in rest)
    env={k:v for k,v in kv.items() if k.isupper()}
    os.environ.update(env)
    peer=name in("memcached","model")
    setup=cluster.best()[1] if name=="memcached" else cluster.shape("model",1,clients(16,32)) if peer else cluster.best()[0]
    if "N" in os.environ: setup=replace(setup,processes=int(os.environ["N"]))
    prog=Path("build/leasehold" if peer or name=="." else name).absolute()
    c=Context(prog,mem,"5s","",Path("/tmp/trial-raw.jsonl"),[1],[],1,{},[])
    with running(replace(setup,program=prog),mem) as reach:
        o=setup.relay|reach|{"duration":os.environ.get("D","3s"),"warmup":"700ms"}
        for m in sys.argv[1].split(","):
            n,flags=re.match(r"(\d+|c|s)(.*)",m).groups()
            r={} if n=="c" else {"search":True,"duration":"5s","search_writers":scaled(64),"search_readers":scaled(12)} if n=="s" else clients(64,12)|{"rate":scaled(int(n)*1000)}
            if "t" in flags: r|=dict.fromkeys(("readers","search_readers"),scaled(192))
            if "r" in flags: r["reads"]=True
            if "g" in flags: r["leases"]=False
            if peer and set(flags)&set("rgABCDEFGHIJKLMNOPQRSTUVWXYZ"): continue
            if o.get("fill")!="none":
                c.bench("relay",o|{"duration":"200ms","warmup":"100ms"}); o["fill"]="none"
            setflags(flags)
            hook=os.environ.get("HOOK")
            p=subprocess.Popen(["bash","-c","sleep 1.7;"+hook],env=os.environ|{"TAG":Path(name).name+m}) if hook else None
            f=c.bench("relay",o|r|{k:v for k,v in kv.items() if k not in env})[-1][1]
            if p: p.wait()
            g=lambda k:f.get(k,0)
            print(f"{spec[-8:]} {m} {(g('relayed_per_second') or g('puts_per_second'))/1e3:.1f}k cpu{g('cpu_us_per_object'):.0f}/{g('client_cpu_us_per_object'):.0f} m{g('messages_per_object'):.1f} s{g('switches_per_object'):.1f} p{g('put_wait_p99_us')/1e3:.1f} r{g('read_wait_p99_us')/1e3:.0f} f{g('faults'):.0f}",flush=True)
    for k in env: del os.environ[k]
