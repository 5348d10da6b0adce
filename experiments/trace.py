#!/usr/bin/env python3
import sys,re,subprocess,collections as C
txt=subprocess.run(['perf','script','-i',sys.argv[1],'-F','comm,tid,cpu,time,event,trace'],capture_output=True,text=True).stdout
R=re.compile(r'\s*(.*?)\s+(\d+) \[(\d+)\]\s+([\d.]+):\s+\S+?:(\w+): (.*)')
ev=[(float(m[4])*1e6,re.sub(r'[-/]\d.*','',m[1]),int(m[2]),m[5],m[6].split()) for m in map(R.match,txt.splitlines()) if m]
T=(ev[-1][0]-ev[0][0])/1e6; D=C.defaultdict(list); n=C.Counter(); by=C.Counter(); out={}; enter={}; ex={}; last=None; gaps=C.Counter(); busy=0; prev=None; irq=None; dev=C.Counter(); devn=C.Counter()
for t,c,tid,e,a in ev:
    if e=='block_rq_issue':
        k=a[1]; size=int(a[2]); kind='flush' if k=='FF' else 'discard' if 'D' in k else 'read' if k[0]=='R' else 'meta' if 'M' in k else 'big' if size>=100000 else 'data'
        n[kind,c if kind!='flush' else '']+=1; by[kind]+=size
        if not out: last=t
        out['F' if k=='FF' else a[4]]=(t,kind,size)
    elif e=='irq_handler_entry' and 'virtio1' in a[1]:
        if out and last is not None:
            kinds={v[1] for v in out.values() if v[0]<t-100}; kind='discard' if 'discard' in kinds else 'big' if 'big' in kinds else 'flush' if 'flush' in kinds else 'other'
            if t-last>400: gaps[kind]+=t-last; D['gap '+kind].append(t-last)
        last=prev=t; n['irq','']+=1
    elif e=='block_rq_complete':
        if prev is not None and t-prev<80: busy+=t-prev
        prev=last=t; v=out.pop('F' if a[1]=='FF' else a[3],None)
        if v: D['dev '+v[1]].append(t-v[0])
    elif e=='ext4_sync_file_enter':
        enter[tid]=t; n['sync',c]+=1
        if tid in ex and c in('xalog','roofline') and t-ex[tid]>8: D['between'].append(t-ex[tid])
    elif e=='ext4_sync_file_exit' and tid in enter:
        ex[tid]=t
        if c in('xalog','roofline','log-writer'): D['sync '+c].append(t-enter[tid])
print('per s:',' '.join(f'{k}:{c[:9]}={v/T:.0f}' for (k,c),v in sorted(n.items()) if v/T>40),'| MB',' '.join(f'{k}={v/T/1e6:.0f}' for k,v in by.items() if v))
print(f'completion cpu {busy/T/1e6:.2f} gaps>400us',' '.join(f'{k}={v/T/1e6:.2f}' for k,v in gaps.items()))
print('; '.join(f'{k} {sum(v)/len(v):.0f}/{sorted(v)[len(v)//2]:.0f}/{sorted(v)[len(v)*99//100]:.0f}' for k,v in sorted(D.items())))
