"""Usage: PROGRAM [RESTARTS]. 40 restarts (the default) show the hole in the feed, and 10 are the control. Needs unshare, nft and ip. The steps are at the end."""
import sys
import threading, random, glob
from lib import *
T0=time.time()
def say(*a): print('%6.1f'%(time.time()-T0),*a,flush=True)
SMALL=dict(log_bytes='1MiB',witness_bytes='32MiB',id_memory='32MiB',account_memory='16MiB',feed_bytes='64MiB',frame_bytes='60KiB',reserve_disk='false',touch_id_memory='false',crash_after=300,evict_slow_replicas='false')
def netns():
    if not os.environ.get('IN_NAMESPACE'): os.execvpe('unshare',['unshare','--map-root-user','--net',sys.executable,*sys.argv],dict(os.environ,IN_NAMESPACE='1'))
    subprocess.run('ip link set lo up'.split(),check=True)
def until(t,s):
    e=time.time()+s
    while time.time()<e:
        try:
            if t(): return True
        except Exception: pass
        time.sleep(.05)
    return False
def shard(c): return c.status()['shards'][0]
def need(c,what,t,s=20):
    if not until(t,s): print(c.cli('status').stdout); give_up(what)
    say(what)
def logs(c): return {n:c.log(n) for n in c.procs if os.path.exists(f'{c.dir}/{n}.log')}
class Load:
    def __init__(s,c,nodes,batch=30,gap=.01):
        s.c,s.nodes,s.got,s.sent,s.on,s.batch,s.gap,s.times,s.bad=c,nodes,{},set(),True,batch,gap,[],[]
        w=Wire(c,nodes[0],'issuer')
        for a in range(1,9):
            i=new_id(); s.sent.add(i)
            while (r:=w.one(16,i,a,10**12,bytes(8)))[0]>=64: time.sleep(.1)
            s.got[i]=r[:3]
        s.ts=[threading.Thread(target=s.run,args=(n,),daemon=True) for n in nodes]; [t.start() for t in s.ts]
    def reqs(s,n):
        q=[(1,new_id(),random.randint(1,8),random.randint(1,99)) for _ in range(n)]; s.sent.update(r[1] for r in q); return q
    def run(s,n):
        w=None
        while s.on:
            try:
                w=w or Wire(s.c,n,'issuer',timeout=1); q=s.reqs(s.batch); ok=False
                for r,a in zip(q,w.many(q)):
                    if a[0]<64: s.got[r[1]]=a[:3]; ok=True
                if ok: s.times.append(time.time())
                time.sleep(s.gap if ok else .1)
            except Exception: w=None; time.sleep(.1)
    def burst(s,node,n):
        w=Wire(s.c,node,'issuer',timeout=1); q=s.reqs(n); s.keep=w
        out=b''.join(message(b''.join(request(k+j,*r) for j,r in enumerate(q[k:k+1000]))) for k in range(0,n,1000))
        def go():
            try: w.s.sendall(out)
            except OSError: pass
        return go
    def stop(s): s.on=False; [t.join() for t in s.ts]
def live(c):
    c.procs['reader']=subprocess.Popen([c.bin,'feed','--cluster',c.file,'--from','start','--format','binary','--patience-seconds','600'],stdout=open(c.dir+'/live','wb'),stderr=open(c.dir+'/reader.err','w'))
def check(c,l,patience=25):
    bad=[]
    if not until(lambda:c.cli('authorize','--account',1,'--amount',0+1).returncode==0,40): bad.append('STALL'); print(c.cli('status').stdout)
    def whole():
        r=subprocess.run([c.bin,'feed','--cluster',c.file,'--from','start','--until-now','--format','binary','--patience-seconds','3'],capture_output=True,timeout=40); whole.r=r; return r.returncode==0
    if not bad and not until(whole,patience): bad.append('FEED '+whole.r.stderr.decode()[-400:]); print(c.cli('status').stdout, c.cli('feed','--reach').stdout)
    elif not bad:
        seen,bal={},{}
        for slot,place,_,acct,i,_,amt,ch,_,b,k,o,_ in struct.iter_unpack('<QqQQ16s16sqqqqBBB5x',whole.r.stdout):
            i=int.from_bytes(i,'little')
            if i in seen: bad.append('TWICE')
            seen[i]=(o,(slot,place),b); bal[acct]=bal.get(acct,0)+ch
            if bal[acct]!=b: bad.append('SUM')
        miss=[i for i,a in l.got.items() if seen.get(i)!=a]
        if miss: bad.append(f'LOST {len(miss)} {l.got[miss[0]]} {seen.get(miss[0])}')
        for a in range(1,9):
            r=c.cli('balance','--account',a).stdout
            if str(bal[a]) not in r.replace(',',''): bad.append(f'BALANCE {a} {bal[a]} {r}')
        if os.path.exists(c.dir+'/live'):
            d=open(c.dir+'/live','rb').read(); n=min(len(d),len(whole.r.stdout))
            if d[:n]!=whole.r.stdout[:n] or len(d)>len(whole.r.stdout): bad.append('LIVE')
        say(len(l.got),'answers',len(seen),'records; epoch',c.epoch())
    for n,t in logs(c).items():
        for x in t.splitlines():
            if re.search('panick|forked|diverged',x,re.I): bad.append(f'CRASH {n} {x}')
    for n,p in c.procs.items():
        if p.poll() is not None and n!='reader': bad.append(f'EXITED {n} {p.returncode}')
    say('VERDICT',bad[:5] or 'holds'); return bad
def delete_feed(c,n):
    fs=[f for f in glob.glob(f'{c.dir}/{n}/**/feed*',recursive=True)]
    if not fs: give_up('no feed files')
    for f in fs:
        if os.path.isdir(f): [os.remove(x) for x in glob.glob(f+'/*')]
        elif os.path.exists(f): os.remove(f)
def nft(*rules):
    subprocess.run(['nft','-f','-'],input='flush ruleset\ntable ip t { chain c { type filter hook input priority 0; '+''.join(r+' drop; ' for r in rules)+'}; }\n',text=True,check=True)
def stall(c): nft(f'tcp sport {c.port+2} meta length > 3000')


netns(); restarts=int((sys.argv[2:] or [40])[0])
c=Cluster(sys.argv[1],24000,spares=3,replace_after_millis=2000,**SMALL).up(0)
say(c.dir); l=Load(c,['r1s0']); time.sleep(.5)
c.kill('spare1'); c.kill('spare2'); c.kill('r0s0')
need(c,'witness',lambda:'spare0' in str(shard(c)['witnesses'])); stall(c)
time.sleep(.3); go=l.burst('r1s0',6000); c.kill('spare0'); go(); time.sleep(1)
k=len(c.log('r0s0')); c.start('r0s0'); need(c,'r0 back',lambda:'recovered from' in c.log('r0s0')[k:] and 'adopted' in c.log('r0s0')[k:])
r=c.cli('fault','partition','r0s0','arbiter'); say(r.stdout,r.stderr); time.sleep(4)
nft(); need(c,'caught up',lambda:'caught_up' in c.log('r0s0')[k:]); time.sleep(1); stall(c)
k=len(c.log('r1s0')); c.start('spare1')
need(c,'next epoch',lambda:'adopted epoch' in c.log('r1s0')[k:]); c.kill('r0s0'); time.sleep(1)
c.start('spare2'); need(c,'served with a new witness',lambda:shard(c)['witnesses'] and l.times[-1]>time.time()-.2); k=len(c.log('r1s0'))
def restart(lose):
    k=len(c.log('r1s0')); c.kill('r1s0')
    if lose: delete_feed(c,'r1s0')
    c.start('r1s0'); until(lambda:'serving in' in c.log('r1s0')[k:],1.5)
need(c,'checkpoint',lambda:l.burst('r1s0',4000)() or time.sleep(.2) or 'checkpointed' in c.log('r1s0')[k:])
restart(True); c.kill('spare1'); nft(); c.start('spare1')
need(c,'whole',lambda:len(shard(c)['members'])==2 and not shard(c)['witnesses'],40)
for _ in range(restarts): restart(False)
time.sleep(1); c.start('spare0'); c.start('r0s0'); time.sleep(2); l.stop()
bad=check(c,l,15); print(*[x for x in c.log('r0s0').splitlines() if 'trimmed' in x or 'erasing' in x],sep='\n'); sys.exit(1 if bad else 0)
