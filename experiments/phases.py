#!/usr/bin/env python3
"""phases.py BINARY ROUNDS phase... -- bench arguments. A phase is k=v,k=v and lasts one second."""
import sys,os,subprocess,json,time,glob,ctypes,struct,re,threading,mmap,statistics as st
sep=sys.argv.index('--'); binary=sys.argv[1]; rounds=int(sys.argv[2]); names=sys.argv[3:sep]; args=sys.argv[sep+1:]
phases=[dict(a.split('=') for a in (os.environ.get('BASE','')+','+n).split(',') if '=' in a) for n in names]
here=os.path.dirname(os.path.abspath(__file__)); kf=f'/dev/shm/fleet-knobs-{os.getpid()}'; open(kf,'wb').write(bytes(4096)); f=open(kf,'r+b'); m=mmap.mmap(f.fileno(),4096)
env=dict(os.environ,TMPDIR=os.environ.get('DATA_DIRECTORY','/var/tmp/xalog-experiments'),LD_PRELOAD=here+'/shim.so',S_FILE=kf)
m[36:60]=struct.pack('6I',*[int(phases[0].get(k,0)) for k in ['folio','rec','slack','ck','nofill','seg']])
W=int(os.environ.get('WARM',2)); N=rounds*len(phases)
p=subprocess.Popen([binary,'bench','--json','--warm-up',f'{W}s','--duration',f'{N}s']+args,stdout=subprocess.PIPE,stderr=subprocess.PIPE,text=True,env=env)
libc=ctypes.CDLL(None); err=[]; tb=time.time()
for line in p.stderr:
    err.append(line)
    if line.startswith('Running'): break
else: print(''.join(err)); sys.exit(1)
t0=time.time(); threading.Thread(target=lambda:err.extend(p.stderr),daemon=True).start()
ts=[]
for i,pid in enumerate([p.pid]+[int(c) for f in glob.glob(f'/proc/{p.pid}/task/*/children') for c in open(f).read().split()]):
    for t in glob.glob(f'/proc/{pid}/task/*'):
        try: ts.append((i,int(t.rsplit('/',1)[1]),('G:' if i==0 else 'N:')+re.sub(r'-?\d+$','',open(t+'/comm').read().strip())))
        except OSError: pass
G=sum(n=='G:load' for _,_,n in ts); K=['m','p','f','i','b','ci','k6','k7','spin','folio','rec','slack','ck','nofill','seg']; state={}
spinners={}
def apply(ph):
    for c in range(31):
        if c<int(ph.get('z',0)):
            if c not in spinners: spinners[c]=subprocess.Popen(['chrt','-i','0','taskset','-c',str(c),here+'/spin'])
        elif c in spinners: q=spinners.pop(c); q.kill(); threading.Thread(target=q.wait).start()
    m[:60]=struct.pack('15I',*[int(ph.get(k,0)) for k in K]); g=0; w=0; a=ph.get('a','off')
    for i,tid,n in ts:
        hot=n in('N:xalog','N:log-writer','G:log-writer','G:load')
        cpus=range(32) if a=='all' else range(31)
        if a not in('all','off'):
            if n=='G:load': cpus=[g%6 if a=='sp' else g]; g+=1
            elif a=='one': cpus=[0] if n in('N:xalog','N:requests') else range(1,31)
            elif a=='sp': cpus=[6+(i-1)%20] if n=='N:xalog' else range(26,31)
            elif a=='gen': cpus=range(G,31)
            elif a=='pin':
                if n=='G:log-writer': cpus=[G+w%G]; w+=1
                elif n in('N:xalog','N:log-writer'): cpus=[2*G+(i-1)%20]
                else: cpus=[*range(G,2*G),*range(2*G+20,31)]
            else: cpus=range(G,G+int(a)) if hot else range(G+int(a),31)
        s=ph.get('s',''); attr=(0,0,0)
        if 's' in s and hot and n!='G:load': attr=(0,0,100)
        if 'w' in s and n=='G:log-writer': attr=(0,0,100)
        if 'b' in s and n=='N:xalog': attr=(3,0,0)
        if 'L' in s and n in('N:xalog','G:load'): attr=(3,0,20000)
        if 'i' in s and not hot and n[0]=='N': attr=(5,0,0)
        if 'n' in s and not hot and n[0]=='N': attr=(3,10,0)
        try:
            if state.get(tid,(0,0))[0]!=cpus: os.sched_setaffinity(tid,cpus)
            if state.get(tid,(0,(0,0,0)))[1]!=attr: libc.syscall(314,tid,struct.pack('IIQiIQQQ',48,attr[0],0,attr[1],0,attr[2]*1000,0,0),0)
        except OSError: pass
        state[tid]=(cpus,attr)
def sample():
    d=[int(x) for x in open('/sys/block/vda/stat').read().split()]; v=[0,0,0]
    for _,tid,n in ts:
        if n=='N:xalog':
            try:
                for k,x in enumerate(open(f'/proc/{tid}/schedstat').read().split()): v[k]+=int(x)
            except OSError: print('gone',tid,p.poll())
    c=[l.split() for l in open('/proc/stat') if l.startswith('cpu')]
    return [d[4]/1e3,d[15]/1e3,d[6]*512/1e6,d[11],v[0]/1e9,v[1]/1e9,v[2]/1e3,int(c[0][8])/100]
apply(phases[0]); S=[]
for k in range(N+1):
    time.sleep(max(0,t0+W+k-0.025-time.time())); 
    try: S.append(sample())
    except OSError: break
    if k<N:
        ph=phases[k%len(phases)]; apply(ph)
        if 't' in ph and k>=N-len(phases): subprocess.Popen(f"perf record -a -m 1024 -o /dev/shm/fleet-{ph['t']}.data "+("-F 1000 -e cpu-clock" if ph['t']=='c' else "-e block:block_rq_issue,block:block_rq_complete,ext4:ext4_sync_file_enter,ext4:ext4_sync_file_exit,irq:irq_handler_entry")+" sleep 0.8",shell=True,stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL)
[q.kill() for q in spinners.values()]; out=p.stdout.read(); p.wait(); os.unlink(kf)
if not out: print(''.join(err[-14:])); sys.exit(1)
r=json.loads(out); ps=r['per_second']; P=len(phases)
print(f"{os.environ.get('BASE','')} {r['bookings_per_second']:.0f}/s p50 {r['latency_ms']['p50']:.1f} p99 {r['latency_ms']['p99']:.1f} setup {t0-tb:.0f} total {time.time()-tb:.0f} sync {r['machine']['sync_latency_us']} retry {r['retry_count']} audit {r['audit_passed']} st",'/'.join(f"{r['stage_latency_ms'][k]['p50']:.2f}" for k in ('start','prepare','decision','commit')),f"cpu {r['nodes']['cpu_us_per_booking']:.0f}+{r['generator']['cpu_us_per_booking']:.0f}",'[kw kfl MB discard run wait ksw steal]')
for j,n in enumerate(names):
    D=[st.mean(S[k+1][x]-S[k][x] for k in range(j,N,P)) for x in range(8)]
    print(n,'|',' '.join(f'{x:.1f}' if x>2 else f'{x:.3f}' for x in ps['p50_ms'][j::P]) if r['rate'] or r['concurrency']==1 else ' '.join(f'{x/1e3:.0f}k' for x in ps['committed_count'][j::P]),'|',' '.join(f'{x:.0f}' for x in ps['p99_ms'][j::P]),'| %.0f %.1f %.0f %.0f %.1f %.1f %.0f %.1f'%tuple(D))
