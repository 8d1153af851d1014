#!/usr/bin/env python3
# trials.py variant... -- bench options ; variant = "-" or "A=1,B=2". Alternates them within one run.
import os,sys,subprocess as sp,mmap,struct,time,json,random,statistics as st
E=os.environ.get; a=sys.argv[1:]; V=a[:a.index('--')]; opts=a[a.index('--')+1:]
T=E('LH_TRIALS') or os.path.abspath('build/trials.%d'%os.getpid()); f=os.open(T,os.O_RDWR|os.O_CREAT); os.ftruncate(f,1021*128); m=mmap.mmap(f,0)
def at(n):
    h=0
    for c in n: h=(h*31+ord(c))%2**32
    return h%1021*128
get=lambda n:struct.unpack_from('q',m,at(n))[0]
names={x.split('=')[0] for v in V if v!='-' for x in v.split(',')}
def use(v):
    d=dict(x.split('=') for x in v.split(',')) if v!='-' else {}
    for n in names: struct.pack_into('q',m,at(n),int(d[n])+1 if n in d else 0)
cpus=E('CPUS','0-19'); lo,hi=map(int,cpus.split('-'))
def idle():
    L=open('/proc/stat').read().split('\n')[1+lo:2+hi]; return sum(int(l.split()[4]) for l in L)*1e4, sum(int(l.split()[8]) for l in L)*1e4
PH=float(E('PH',.06)); D=float(E('D',6))*len(V); W=float(E('W',2))
dflt={'--memory':'32GiB','--lease-ttl':'6s'}
for k,v in dflt.items():
    if k not in opts: opts+=[k,v]
use(V[0])
p=sp.Popen(['taskset','-c',cpus,E('BIN','build/leasehold'),'bench',E('WL','relay'),'--json','--warmup','1s','--duration','%dms'%((D+W)*1000)]+opts,env=dict(os.environ,LH_TRIALS=T),stdout=sp.PIPE,stderr=open('build/trials.err','w'))
while get('reads')==0 and p.poll() is None: time.sleep(.05)
time.sleep(W)
C=['puts','reads','wait','late','rwait']+E('C','').split(); R={v:[] for v in V}; end=time.time()+D
while time.time()+PH*len(V)<end:
    for v in random.sample(V,len(V)):
        use(v); time.sleep(PH*.15); t=time.time(); c=[get(n) for n in C]+list(idle()); time.sleep(PH*.85)
        c2=[get(n) for n in C]+list(idle()); dt=time.time()-t; R[v].append([(y-x)/dt for x,y in zip(c,c2)])
out=p.communicate()[0]; m[:]=bytes(len(m)); E('LH_TRIALS') or os.unlink(T)
try: fg=json.loads(out)['rows'][-1]['figures']
except Exception: print(open('build/trials.err').read()[-1500:]); raise
print('==',' '.join(opts),'| lost,wrong,failed',[fg.get(k,0) for k in('lost','wrong','failed')],'p99 put %.1f read %.1f'%(fg.get('put_wait_p99_us',0)/1e3,fg.get('read_wait_p99_us',0)/1e3))
for v in V:
    r=R[v]; M=[st.mean(x) for x in zip(*r)]; q=[(x[0]+x[1])/(y[0]+y[1]+1) for x,y in zip(r,R[V[0]])]; obj=(M[0]+M[1])/2.5
    print('%-36s %4.3gk %+5.1f%% ±%.1f puts %4.0fk busy/obj %5.1f idle %4.1f steal %.1f wait %.2f >5ms %5.2f%% rwait %.1f'%(v,obj/1e3,100*(st.median(q)-1),100*st.stdev(q)/len(q)**.5,M[0]/1e3,((hi-lo+1)*1e6-M[-2]-M[-1])/obj,M[-2]/obj,M[-1]/obj,M[2]/M[0]/1e3,100*M[3]/M[0],M[4]/M[1]/1e3),*['%s %.3f'%(n,x/obj) for n,x in zip(C[5:],M[5:])])
