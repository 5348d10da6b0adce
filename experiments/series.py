#!/usr/bin/env python3
"""series.py BINARY KNOBS SECONDS -- bench arguments: a time series without the audit"""
import sys,os,subprocess,time,glob,struct,re,signal,collections as C
binary,knobs,N=sys.argv[1],sys.argv[2],int(sys.argv[3]); ph=dict(a.split('=') for a in knobs.split(',') if '=' in a)
K=['m','p','f','i','b','ci','k6','k7','spin','folio','rec','slack','ck','nofill','seg']; here=os.path.dirname(os.path.abspath(__file__))
kf=f'/dev/shm/fleet-knobs-{os.getpid()}'; open(kf,'wb').write(struct.pack('15I',*[int(ph.get(k,0)) for k in K]).ljust(4096,b'\0'))
env=dict(os.environ,TMPDIR=os.environ.get('DATA_DIRECTORY','/var/tmp/xalog-experiments'),LD_PRELOAD=here+'/shim.so',S_FILE=kf)
p=subprocess.Popen(['taskset','-c','0-30',binary,'bench','--warm-up','0s','--duration','100s']+sys.argv[5:],stdout=subprocess.DEVNULL,stderr=subprocess.PIPE,text=True,env=env)
for line in p.stderr:
    if line.startswith('Running'): break
pids=[p.pid]+[int(c) for f in glob.glob(f'/proc/{p.pid}/task/*/children') for c in open(f).read().split()]
def sample():
    v=C.Counter(); d=[int(x) for x in open('/sys/block/vda/stat').read().split()]; v['MB']=d[6]*512/1e6; v['discardMB']=d[13]*512/1e6; v['kw']=d[4]/1e3
    for pid in pids:
        for t in glob.glob(f'/proc/{pid}/task/*'):
            try: v['gen' if pid==p.pid else open(t+'/comm').read().strip()[:7]]+=int(open(t+'/schedstat').read().split()[0])/1e9
            except OSError: pass
    v['steal']=int(open('/proc/stat').readline().split()[8])/100; return v,time.time()
S=[sample()]; rates=[]
for line in p.stderr:
    m=re.search(r'(\d+) bookings/s',line)
    if not m: print(line.strip()[:200]); continue
    rates.append(int(m[1]))
    if len(rates)%4==0: S.append(sample())
    if len(rates)==N: break
for pid in pids[::-1]: os.kill(pid,signal.SIGKILL)
p.wait(); os.unlink(kf); subprocess.run(f"rm -rf {env['TMPDIR']}/xalog-*",shell=True)
print(knobs,'mean',sum(rates[1:])//(len(rates)-1),' '.join(f'{x/1e3:.0f}' for x in rates))
for k in sorted(S[-1][0]):
    r=[(b[0][k]-a[0][k])/(b[1]-a[1]) for a,b in zip(S,S[1:])]
    if max(r)>0.3: print(' ',k,' '.join(f'{x:.0f}' if x>30 else f'{x:.1f}' for x in r))
