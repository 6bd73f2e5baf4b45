#!/usr/bin/env python3
"""slices.py BIN WORKLOAD SECONDS 'variants' [trace_s] [bench args]"""
import sys,os,re,subprocess,time,tempfile,glob,struct,collections,json,shutil
B,W,D,V=sys.argv[1:5]; D=int(D); TS=float(sys.argv[5]) if len(sys.argv)>5 else 0
SL=int(os.environ.get('TR_SLICE',200000)); SKIP=SL//5; names=V.split(' '); n=len(names)
t=tempfile.mkdtemp(dir=os.environ.get('TMPDIR','/dev/shm'))
w=open(W).read()
w=re.sub(r'duration_s = \d+',f'duration_s = {D}',w); w=re.sub(r'(?m)^(over_s|for_s) = \d+',lambda m:f'{m[1]} = {D-3}',w)
if 'BURST' in os.environ: w=w.replace('every_s = 10, for_s = 1',os.environ['BURST'])
open(t+'/w.toml','w').write(w); classes=re.findall(r'class = "(\w+)"',w)
def var(k):
    r=k//n; return ((k%n if r%2==0 else n-1-k%n)+r//2)%n
def now(): return time.monotonic_ns()//1000
def steal(): c=[int(x) for x in open('/proc/stat').readline().split()[1:9]]; return c[7],sum(c)
p=subprocess.Popen([B,'bench',t+'/w.toml','--json',t+'/r.json','--dir',t]+sys.argv[6:],env=dict(os.environ,TR=V,TR_TRACE=t),stdout=open(t+'/log','w'),stderr=subprocess.STDOUT)
while 'timed part' not in open(t+'/log').read():
    if p.poll() is not None: sys.exit(open(t+'/log').read()[-800:])
    time.sleep(.05)
t0=now(); s0=steal(); pids={'node':[],'host':[]}
for c in glob.glob('/proc/[0-9]*/cmdline'):
    try: a=open(c).read().split('\0')
    except OSError: continue
    if len(a)>2 and a[1] in pids and t in ' '.join(a): pids[a[1]].append(int(c.split('/')[2]))
def clock(q):
    try: return time.clock_gettime_ns((~q<<3)|2)/1000
    except OSError: return 0
def cpu(): return [sum(map(clock,pids[r])) for r in pids]
def until(x): time.sleep(max(0,x-now())/1e6)
used=[[0,0] for _ in names]; k0=t0//SL+1; k1=int((t0+(D-TS-.2)*1e6)//SL)
if 'HOOK' in os.environ: subprocess.Popen(os.environ['HOOK'],shell=True)
for k in range(k0,k1):
    until(k*SL+SKIP); a,ta=cpu(),now(); until((k+1)*SL); b,tb=cpu(),now()
    for i in (0,1): used[var(k)][i]+=max(0,b[i]-a[i])*(SL-SKIP)/(tb-ta)
s1=steal()
if TS: open(t+'/on','w')
p.wait(); r=json.load(open(t+'/r.json'))
ops=[0]*n; lat=[collections.defaultdict(list) for _ in names]; late=[collections.defaultdict(list) for _ in names]
for f in glob.glob(t+'/ops-*'):
    for due,took,svc,x in struct.iter_unpack('4Q',open(f,'rb').read()):
        k=due//SL; done=due+took
        if k0<=done//SL<k1 and done%SL>=SKIP: ops[var(done//SL)]+=1
        if k0<=k<k1 and due%SL>=SKIP:
            L=lat[var(k)]; c=classes[x>>32]
            if x&1: L['w'].append(took); L[c].append(took)
            if c=='batch': L['svc'].append(svc)
        elif k>k1 and x&1 and due%SL>=SKIP: late[var(k)][x&0xffffffff>65536].append(took)
def q(l,f): return sorted(l)[int(len(l)*f)] if l else 0
def mean(l): return round(sum(l)/max(1,len(l)))
print(os.path.basename(W),f"steal {100*(s1[0]-s0[0])/(s1[1]-s0[1]):.1f}% all: {r['write_us']['p50']}/{r['write_us']['p99']} {r['iops_per_busy_core']:.0f} iops {r['achieved_iops']:.0f} bad {len(r['violations'])}")
for v,name in enumerate(names):
    L=lat[v]; o=max(1,ops[v]); cnt=sum(var(k)==v for k in range(k0,k1))
    extra=f" svc {mean(L['svc'])} web99 {q(L['web'],.99)}" if L['svc'] else f" web {q(L['web'],.5)}/{q(L['web'],.99)} k{o/cnt/(SL-SKIP)*1e3:.0f}" if L['greedy'] else ''
    print(f"{name:14} N{used[v][0]/o:.1f} H{used[v][1]/o:.1f} ={sum(used[v])/o:.1f} {q(L['w'],.5)}/{q(L['w'],.9)}/{q(L['w'],.99)}{extra}")
if TS:
    ev={k:{} for k in range(1,9)}; acks={4:collections.defaultdict(list),8:collections.defaultdict(list)}; app=collections.defaultdict(dict); per=collections.Counter()
    for f in glob.glob(t+'/[0-9]*'):
        for at,kind,vol,a,b,who in struct.iter_unpack('6Q',open(f,'rb').read()):
            if kind in (3,7):
                for i in range(a,a+b): (app[vol,i].setdefault(who,at) if kind==3 else ev[7].setdefault((vol,i,who),(at,f)))
            elif kind in (4,8): acks[kind][(vol,f) if kind==4 else vol].append((a,at))
            else: ev[kind].setdefault((vol,a),(at,b))
    import bisect
    for d in acks.values():
        for l in d.values(): l.sort()
    def first(l,i):
        j=bisect.bisect_left(l,(i,0)); return min(l[j:j+4],key=lambda x:x[1]) if j<len(l) else None
    rows=collections.defaultdict(list); rate=collections.Counter((vol,at//50000) for (vol,_),(at,_) in ev[1].items())
    for key,(sent,blocks) in ev[1].items():
        try:
            vol=key[0]; got=ev[5][key][0]; rep,i=ev[2][key]; back=ev[6][key][0]
            c=[]
            for who,at in app[vol,i].items():
                fa,f=ev[7][vol,i,who]; c.append((first(acks[4][vol,f],i)[1],at,fa))
            ack,at,fa=min(c); heard=first(acks[8][vol],i)[1]
        except (KeyError,TypeError,ValueError): continue
        T=[sent,got,at,fa,ack,heard,rep,back]; row=[b-a for a,b in zip(T,T[1:])]
        if sent%SL>=SKIP and min(row)>-1000: rows[var(sent//SL),'hot' if rate[vol,sent//50000]>350 else 'big' if blocks>16 else 'all'].append(row+[back-sent])
    print('toT inT toF inF back inT toH = sum (VM mean)')
    for v,name in enumerate(names[:int(os.environ.get('STAGES',3))]):
        R=sorted(rows[v,'all'],key=lambda r:r[-1])
        for label,x in [('all',R),('tail',R[int(len(R)*.98):int(len(R)*.998)]),('big',rows[v,'big']),('hot',rows[v,'hot'])]:
            if x: print(name,label,*[mean(c) for c in zip(*x)],f"({mean(late[v][label=='big'])})" if label in('all','big') else '')
shutil.rmtree(t)
