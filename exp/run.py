#!/usr/bin/python3
# run.py DIR MODE RATE VARIANTS [small]
import sys,os,subprocess,json,mmap,struct,time,glob,re,collections,shutil,statistics as st
import numpy as np
D,mode,rate,names=sys.argv[1:5]; small=len(sys.argv)>5
B=os.path.abspath('build/bin'); X=D+'-x' if small else '/dev/shm/fvx'
shutil.rmtree(X,ignore_errors=True); os.makedirs(X); open(X+'/control','wb').write(bytes(4096))
ctl=mmap.mmap(os.open(X+'/control',os.O_RDWR),4096); os.environ.update(FVX=X,FVXM='256' if small else '1024')
V={'new':{},'old':{1:1},'poll0':{2:1},'poll50':{2:51},'spin':{3:1},'inl':{4:1},'sends':{5:1},'b200':{6:200},'b500':{6:500},'b1000':{6:1000},'c16':{7:16},'late':{9:1},'fifo':{10:1},'split':{10:2},'s20':{11:20},'s100':{11:100},'b100':{6:100},'i200':{6:200,12:1},'fifob':{10:1,6:200},'splitb':{10:2,6:200},'deep':{13:2},'rel':{14:1},'r150':{15:150},'rb':{15:150,6:200},'lz100':{16:100},'lz200':{16:200},'lz400':{16:400},'b300':{6:300},'i':{4:256},'id':{4:512,21:1},'i64':{4:64},'lzi':{16:200,17:1},'nice':{3:1,20:1}}
names=names.split(','); R=int(os.environ.get("R",3)); SK=int(os.environ.get("SK",1)); L=int(os.environ.get("L",2))
S=[x for _ in range(R) for n in names for x in [(n,0)]*SK+[(n,1)]*L]
import ctypes; libc=ctypes.CDLL(None); placed=None
def place(name):
    # dN: data CPUs (0: shared with all), wN: worker CPUs, gN: generator CPUs, G: one each, H: hosts one each, s: short slices, r: data threads float
    global placed
    if name==placed and k%3: return
    placed=name; o={k:int(v or 1) for k,v in re.findall(r'([a-zA-Z])(\d*)',name)}
    cpus=list(ALL); dc=[cpus.pop(0) for _ in data] if 'd' in o else None
    wk=[cpus.pop(0) for _ in range(o.get('w',0))]; gc=[cpus.pop() for _ in range(o.get('g',0))]
    def put(t,c,s=0):
        try: os.sched_setaffinity(t,c); libc.syscall(314,t,struct.pack("IIQiIQQQ",48,0,0,0,0,100000 if s else 0,0,0),0)
        except OSError: pass
    for t in map(int,os.listdir(f'/proc/{g.pid}/task')):
        try: c=open(f'/proc/{t}/comm').read()
        except OSError: continue
        put(t,[gc[int(c[5:])%len(gc)]] if 'G' in o and c.startswith('load-') else (gc if c.startswith('load-') else 0) or cpus,'S' in o)
    for i,p in enumerate(sorted(glob.glob(D+'/*/pid'))):
        pid=int(open(p).read())
        for t in map(int,os.listdir(f'/proc/{pid}/task')):
            if t in data: put(t,(dc+wk if 'r' in o else [dc[data.index(t)]]) if dc else cpus)
            elif pid in pids: put(t,(dc+wk if 'r' in o else wk or cpus),'s' in o)
            else: put(t,[cpus[i%len(cpus)]] if 'H' in o and t==pid else cpus,'s' in o)
    os.sched_setaffinity(0,cpus)
ALL=sorted(os.sched_getaffinity(0))
def setv(n):
    n,_,p=n.partition(':'); place(p or mode); v={}
    for x in n.split('+'): v.update(V[x])
    for i in range(1,32): ctl[4*i:4*i+4]=struct.pack('i',v.get(i,0))
def cli(*a): return subprocess.check_output([B+'/fencevol',*a],stderr=subprocess.DEVNULL)
def stores():
    r=[]
    def walk(x):
        if isinstance(x,dict):
            if 'log_bytes' in x: r.append(x)
            for v in x.values(): walk(v)
        elif isinstance(x,list):
            for v in x: walk(v)
    walk(json.loads(cli('--config',D+'/cluster.toml','status','--json','--verbose') if 0 else cli('--config',D+'/cluster.toml','status','--json')))
    return r
import urllib.request
def metrics():
    c=collections.Counter()
    for t in ('target-0','target-1'):
        for l in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(re.findall(r'metrics at (\S+)',open(glob.glob(f'{D}/{t}/*log')[0]).read())[-1]).read().decode().split('\n'):
            m=re.match(r'fencevol_store_(written_bytes|background_read_bytes|log_writes)_total(?:.*cause="(\w+)")?.* (\S+)$',l)
            if m: c[m[1][0]+':'+(m[2] or '')[:5]]+=float(m[3])
    return c
now=lambda:time.clock_gettime_ns(time.CLOCK_BOOTTIME)
def sched(): return [sum(int(open(f'/proc/{t}/schedstat').read().split()[i]) for t in data) for i in (0,1)]
def ticks(): return sum(int(x) for p in pids for x in open(f'/proc/{p}/stat').read().split()[13:15])
up=['--hosts=12','--store-size=1536M','--set=shard_group_count=1','--set=data_shard_count=2','--set=target.cache_size=384M'] if small else ['--hosts=64','--store-size=16G'] if 'shm' in D else ['--hosts=64','--store-size=6G','--set=target.cache_size=1536M']
up+=os.environ.get('UP','').split()
cli('cluster','up','--dir',D,'--set=host.cache_size=256M',*up)
try:
    pids=[int(open(f'{D}/target-{i}/pid').read()) for i in (0,1)]
    data=[int(t.split('/')[-1]) for p in pids for t in glob.glob(f'/proc/{p}/task/*') if open(t+'/comm').read().startswith('shard-group')]
    N=len(S); PERF=2
    opts=['--disks=480','--working-set=768M','--first-write-rate=200','--threads=1','--warmup=3'] if small else ['--warmup=22'] if 'shm' in D else ['--warmup=25','--working-set=3G']
    g=subprocess.Popen([B+'/fencevol-bench','run','fleet','--dir',D,'--rate',rate,f'--duration={N+PERF+3}','--json',X+'/r.json',*opts,*os.environ.get('GEN','').split()],stdout=subprocess.DEVNULL,stderr=subprocess.PIPE,text=True)
    k=0; marks=[]; pinned=False
    for l in g.stderr:
        w=l.split()[1:3]
        if w==['s','warm-up']: place(mode)
        if w!=['s','measure']: continue
        if k==0: m0=metrics(); t0=now(); ctl[0:4]=struct.pack('i',1); steal=int(open('/proc/stat').read().split()[8])
        if k<=N: marks.append((now(),*sched(),ticks())); setv(S[k][0] if k<N else names[0])
        if k==N: perf=subprocess.Popen(['perf','record','-q','-k','CLOCK_BOOTTIME','-e','cpu-clock','-F','5000','-g','-t',','.join(map(str,data)),'-o',X+'/perf','--','sleep',str(PERF)],stdout=subprocess.DEVNULL); m1=metrics(); t1=now(); steal=int(open('/proc/stat').read().split()[8])-steal
        k+=1
    perf.wait(); print('rc',g.wait(),mode,rate,'steal %.2f'%(steal/100/(t1-t0)*1e9),'per op:',' '.join(f'{n}={(m1[n]-m0[n])/(t1-t0)*1e9/int(rate):.4g}' for n in m1))
finally:
    cli('cluster','destroy','--dir',D); shutil.rmtree(D,ignore_errors=True)
tl=[x for x in json.load(open(X+'/r.json'))['timeline'] if x['phase']=='measure'][1:]
dt=np.dtype([('t','i8'),('v','u4'),('s','u2'),('k','u2')]); T={}
for f in glob.glob(X+'/t.*'):
    a=np.memmap(f,dt,'r'); T[int(f.split('.')[-1])]=np.array(a[:np.count_nonzero(a['k'])])
def sel(a,k,s=None): return a[(a['k']==k)] if s is None else a[(a['k']==k)&(a['s']==s)]
K={t:{k:sel(a,k) for k in range(1,13)} for t,a in T.items()}
def at(e,key,x): return e['t'][np.minimum(np.searchsorted(e[key].astype('i8') if key=='v' else e[key],x),len(e)-1)]
H=[];F=[]
for s in range(1,13):
    P=[k for k in K.values() if (k[1]['s']==s).any()]; Q=[k for k in K.values() if (k[2]['s']==s).any()]
    if not P: continue
    p,q=P[0],Q[0]; f=lambda e:e[e['s']==s]
    a=f(p[1])[50:-500]; l=a['v'].astype('i8'); b=at(f(q[2]),'v',l); w=at(q[3],'t',b); d=at(f(q[5]),'v',l); c=at(f(p[6]),'v',l)
    z=at(p[10],'t',c); t=a['t']
    def over(e,m,lo=3e5):
        e=e[e['v']>m]
        if not len(e): return np.zeros(len(t),bool)
        j=np.minimum(np.searchsorted(e['t'],t-lo),len(e)-1); return (e['t'][j]>=t-lo)&(e['t'][j]-e['v'][j]<z)
    cs=np.concatenate([[0],np.cumsum(p[12]['v'].astype('i8'))]); ts_=p[12]['t']
    F.append(np.stack([over(p[11],15e4,1e6)|over(q[11],15e4,1e6),over(p[7],4e5)|over(q[7],4e5),over(p[12],40,1e6),cs[np.searchsorted(ts_,t+5e5)]-cs[np.searchsorted(ts_,t-5e5)]],1))
    H.append(np.stack([t,b,w,d,c,z],1))
H=np.concatenate(H); F=np.concatenate(F); mt=np.array([m[0] for m in marks])
def win(t,i):
    j=np.searchsorted(mt,t)-1; return np.isin(j,[x for x in range(N) if S[x]==(names[i],1)])
IT=np.concatenate([k[7] for k in K.values()]); W=np.concatenate([k[3] for k in K.values()]); Y=np.concatenate([k[8] for k in K.values()]); C=np.concatenate([k[9] for k in K.values()])
for i,n in enumerate(names):
    I=[x for x in range(N) if S[x]==(n,1)]; md=lambda k,p:st.median(tl[j]['latency_ms'][k][p] for j in I)
    df=lambda c:sum(marks[j+1][c]-marks[j][c] for j in I); span=df(0); pc=lambda x:100*x/span/len(data)
    h=H[win(H[:,0],i)]; tot=(h[:,-1]-h[:,0])/1e3; hop=np.diff(h,axis=1)/1e3; q=np.percentile(tot,[40,50,60,99])
    it=IT[win(IT['t'],i)]['v'].astype('i8'); fm=lambda m:','.join('%d'%x for x in hop[m].mean(0))
    print(n,'%.2f/%.2f w%.2f/%.2f l%.2f'%(md('saved_write','p50'),md('saved_write','p99'),md('write','p50'),md('write','p99'),md('scheduling_lag','p99')),'%.1f %d %d %d %d %.1f'%(df(3)/100/span*1e9,pc(it.sum()),pc(df(2)),pc(it[it>2e5].sum()),pc(Y[win(Y['t'],i)]['v'].astype('i8').sum()),W[win(W['t'],i)]['v'].mean()),'| %d/%d |'%(q[1],q[3]),fm((tot>q[0])&(tot<q[2])),'min%.2f'%min(tl[j]['latency_ms']['saved_write']['p99'] for j in I),'off%d long%d big%d bl%d'%tuple(F[win(H[:,0],i)][tot>q[3]].mean(0)*[100,100,100,1]),'clean%d'%np.percentile(tot[F[win(H[:,0],i)][:,0]==0],99))
print('=====')
print('slack',np.percentile(C['s'],[10,50,90]) if len(C) else '',np.percentile(C['v'],[10,50,90]) if len(C) else '','lag99',st.median(x['latency_ms']['scheduling_lag']['p99'] for x in tl))
E=np.concatenate([k[12] for k in K.values()]); E=E[E['s']==1]['v']; print('records/s',len(E)//(N+5),'blocks',np.percentile(E,[10,50,90,99,99.9,100]),'base',F.mean(0).round(2))
E=np.concatenate([k[11] for k in K.values()])['v']; print('off/s/thread',len(E)/(N+5)/len(data),np.percentile(E,[50,90,99]) if len(E) else '')
print({c:round(st.median(x['latency_ms'][c]['p99'] for x in tl if c in x['latency_ms']),2) for c in tl[0]['latency_ms']})
it=IT[win(IT['t'],0)]; print('turn us',np.percentile(it['v'],[50,90,99,99.9,100]).astype(int)//1000,'per s',len(it)//R//L//len(data))
out=subprocess.run(['perf','script','--ns','-i',X+'/perf','-F','tid,time,ip,sym,dso'],capture_output=True,text=True).stdout
cats=[('yield','sched_yield'),('send','sendto'),('wake','io_wq_enqueue'),('recv','io_recv'),('submit','io_submit_sqes'),('enter','io_uring_enter'),('fault','page_fault'),('irq','sysvec'),('sys','do_syscall'),('crypto','libcrypto|libssl'),('malloc','malloc|_int_free|cfree|memalign|unlink_chunk'),('cache','cache_blocks|insert_block'),('sweep','advance_sweep'),('ckpt','CheckpointWriter::(write_chunk|finish|begin)'),('mover','BlockMover'),('finder','LiveBlockFinder|prefetch_entries'),('compact','Compact|rank_seg'),('commit','commit_records'),('tick','run_tick|send_report|on_tick'),('read','handle_read|GroupShard::read|finish_read'),('logw','write_next_batch'),('finish','finish_batch'),('append','append_record|Primary::append'),('direct','DirectExec'),('lock','LockMaster'),('msg','on_data'),('tls','Tls'),('poll','poll_until|wait_for_event')]
cats=[(n,re.compile(p)) for n,p in cats]
A=collections.Counter(); L=collections.Counter(); SY=collections.Counter(); ts=[]; IX={t:(np.array(k[7]['t']),k[7]['v']) for t,k in K.items()}
for b in out.split('\n\n'):
    x=b.strip().split('\n')
    if len(x)<2: continue
    tid,t=x[0].split()[:2]; t=int(float(t[:-1])*1e9); ts.append(t); c=next((n for n,p in cats if p.search(b)),'other'); A[c]+=1
    e,v=IX[int(tid)]; j=min(np.searchsorted(e,t),len(e)-1); f=re.sub(r'fencevol::|\(anon.*?::|<.*| \(.*','',x[1].split(None,1)[1])[:26]
    if v[j]>3e5 and e[j]-v[j]<=t: L[c]+=1; SY[f]+=1
if ts:
    ops=int(rate)*(max(ts)-min(ts))/1e9; print('us/op',' '.join(f'{n}={c*200/ops:.1f}' for n,c in A.most_common()))
    it=IT[(IT['t']>min(ts))&(IT['t']<max(ts))&(IT['v']>3e5)]; print('turns>300us: n',len(it),'ms',it['v'].astype('i8').sum()//10**6,'sampled ms',sum(L.values())//5,' '.join(f'{n}={c//5}' for n,c in L.most_common(14)))
    print(' '.join(f'{n}={c//5}' for n,c in SY.most_common(14)))
shutil.rmtree(X)
