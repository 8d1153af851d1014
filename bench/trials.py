"""Switches base/trial.h's settings every 100 ms during one relay, and compares CPU time for each byte sent."""
import subprocess,sys,os,random,time,mmap,struct,math,tempfile,statistics as s
V={'usual':{},'again':{},'head caches':{0:1<<40},'scratch 1M':{1:1<<20},'scratch 512K':{1:1<<19},'window 2M':{2:2<<20},'one stream':{3:1<<40},'reader 2M':{4:2<<20},'no nta':{5:1},'piece 4M':{6:4<<20},'wide pipe':{7:1},'only what fits':{8:1},'copy':{9:1<<40}}
f=tempfile.NamedTemporaryFile(); f.truncate(4096); m=mmap.mmap(f.fileno(),4096); secs=int(sys.argv[1])
p=subprocess.Popen(sys.argv[2:]+['--duration',f'{secs+9}s'],env=os.environ|{'TRIALS':f.name},stdout=subprocess.PIPE,text=True); time.sleep(9)
def tree(x): return [x]+[z for t in os.listdir(f'/proc/{x}/task') for c in open(f'/proc/{x}/task/{t}/children').read().split() for z in tree(int(c))]
pids=[x for x in tree(p.pid) if 'etcd' not in open(f'/proc/{x}/comm').read()]
def now(): return sum(time.clock_gettime((~x<<3)|2) for x in pids), int(next(l for l in open('/proc/net/dev') if 'lo:' in l).split(':')[1].split()[0])
R=[]; end=time.time()+secs-2
while time.time()<end:
  r={}
  for v in random.sample(list(V),len(V)):
    m[:128]=struct.pack('16Q',*[V[v].get(i,0) for i in range(16)]); time.sleep(.02); a=now(); time.sleep(.08); b=now(); r[v]=math.log((b[0]-a[0])/max(b[1]-a[1],1))
  mid=s.median(r.values()); R.append({v:max(-.5,min(.5,x-mid)) for v,x in r.items()})
for v in V: x=[r[v] for r in R]; print(f'{v:16}{100*s.mean(x):+.1f}% +-{100*s.stdev(x)/len(x)**.5:.1f}')
print([' '.join(l.split()) for l in p.communicate()[0].splitlines() if l.startswith(('cpu us','wrong','failed','put GB'))])
