"""Vouches for an earlier doubt must not end the doubt of an etcd that has gone back.

Two replicas, two spares and etcd, each in a network namespace. etcd is stopped, copied and started. r0s0 freezes in the doubt that follows, having heard r1s0 vouch.
r1s0 and spare1 go on and pay 1,000. etcd is then put back to the copy, and r0s0 wakes beside spare0. The promise is that 1,000 is paid only once.
With the argument `control`, r0s0 runs for two more seconds without hearing r1s0 before it freezes. It needs what the other scripts with etcd need.
"""
import atexit, base64, http.client, json, os, re, shutil, signal, ssl, subprocess, sys, time
from lib import Cluster, OUT, Wire, give_up, key, new_id

sys.excepthook = lambda kind, error, trace: give_up(repr(error))
if not os.environ.get('IN_NAMESPACE'):
    if not shutil.which('etcd') or not shutil.which('etcdctl'): give_up('etcd or etcdctl is missing')
    if subprocess.run(['unshare', '-n', 'true']).returncode: give_up('no network namespace can be made')
    os.execvpe('unshare', ['unshare', '-n', sys.executable, *sys.argv], dict(os.environ, IN_NAMESPACE='1'))

SMALL = dict(log_bytes='16MiB', id_memory='16MiB', account_memory='16MiB', feed_bytes='32MiB', frame_bytes='128KiB',
             reserve_disk='false', touch_id_memory='false', crash_after=400)
MEMBERS = ['etcd0', 'etcd1', 'etcd2']

def shell(text): subprocess.run(text, shell=True, check=True)

class Machines(Cluster):
    """Each machine is a network namespace on one bridge. `beside` puts a process on the machine of a member of etcd."""
    def __init__(s, beside={}, etcd_flags=(), **options):
        s.beside, s.etcd_flags, s.spaces = beside, list(etcd_flags), {}
        shell('ip link set lo up; ip link add hub type bridge; ip addr add 10.0.0.1/24 dev hub; ip link set hub up')
        super().__init__(sys.argv[1], 25000, init=False, **SMALL, **options)
    def host(s, name):
        name = s.beside.get(name, name)
        return f'10.0.0.{2 + (MEMBERS + s.nodes + s.spares).index(name)}'
    def url(s, member): return f'https://{s.host(member)}:25080'
    def cli(s, *words, **options):
        if words[:2] != ('init', '--hosts'): return super().cli(*words, **options)
        words = list(words); words[2] = ','.join(map(s.host, s.nodes))
        words[3:5] = '--etcd', ','.join(map(s.url, MEMBERS))
        if s.spares: words[words.index('--spares') + 1] = ','.join(map(s.host, s.spares))
        s.init = super().cli(*words, **options); return s.init
    def on(s, name):
        """The beginning of a command that runs on this process's machine."""
        host = s.host(name)
        if host not in s.spaces:
            holder = s.spaces[host] = subprocess.Popen(['unshare', '-n', 'sh', '-c', 'echo; exec cat'], stdin=-1, stdout=-1)
            holder.stdout.readline(); link = f'to{len(s.spaces)}'
            shell(f'ip link add {link} type veth peer name eth0 netns {holder.pid} && ip link set {link} master hub up && nsenter -n -t {holder.pid} '
                  f'sh -c "ip link set lo up; ip addr add {host}/24 dev eth0; ip link set eth0 up"')
        return ['nsenter', '-n', '-t', str(s.spaces[host].pid)]
    def start(s, name, *extra):
        words = ['spare' if name in s.spares else 'node', '--name', name]
        if name in MEMBERS: words = ['arbiter', '--member', name[4:], '--', *s.etcd_flags, *extra]
        log = open(f'{s.dir}/{name}.log', 'a')
        s.procs[name] = subprocess.Popen([*s.on(name), s.bin, *words], stdout=log, stderr=log,
                                         env=dict(os.environ, CLOCKWORK_CLUSTER=s.file, **s.env.get(name, {})))
    def up(s):
        for name in MEMBERS: s.on(name)
        for name in MEMBERS:
            if name not in s.procs: s.start(name)
        if not until(lambda: not s.cli('init', '--configuration').returncode, 30): give_up('etcd did not start')
        for name in s.nodes + s.spares: s.start(name)
        if not s.wait(seconds=60): give_up('the cluster did not start')
        time.sleep(2); return s
    def cut(s, one, other, how='add'):
        """Drops all packets between two lists of machines. With `how='del'` it ends that."""
        for near, far in (one, other), (other, one):
            for name in near:
                orders = ''.join(f'neigh {how.replace("add", "replace")} {s.host(it)} lladdr 02:00:00:00:00:99 dev eth0\n' for it in far)
                subprocess.run([*s.on(name), 'ip', '-batch', '-'], input=orders, text=True, check=True)
    def etcdctl(s, member, *words):
        folder = s.dir + '/certificates/etcd'
        certificate = f'{folder}/member-{s.host(member)}.pem'
        return subprocess.run(['etcdctl', '--endpoints', s.url(member), '--cacert', f'{folder}/authorities.pem', '--cert', certificate,
                               '--key', certificate, *words], capture_output=True, text=True, timeout=30)
    def folder(s, member): return f'{s.dir}/arbiter/{member}'
    def etcd_states(s): return [member['state'] for member in s.status()['etcd']]

def until(condition, seconds):
    end = time.time() + seconds
    while not condition():
        if time.time() > end: return False
        time.sleep(.1)
    return True

def ask(node, *request, seconds=5):
    """Repeats one request until it is decided. Returns (outcome, position, balance), or None."""
    end = time.time() + seconds
    while True:
        try:
            outcome, position, balance, _ = Wire(c, node, 'issuer', timeout=1).one(*request)
            if outcome < 64: return OUT[outcome], position, balance
        except (OSError, EOFError): pass
        if time.time() > end: return None
        time.sleep(.05)

def open_account(account, balance):
    if not ask('r0s0', 16, new_id(), account, balance, bytes(8)): give_up('an account could not be opened')

def pay(node, account, amount, request_id=None, seconds=5):
    return ask(node, 1, request_id or new_id(), account, amount, seconds=seconds)

def said(answer): return answer[0] if answer else 'nothing'
def verdict(is_broken, text): print(text); sys.exit(1 if is_broken else 0)

def raft(member):
    r = c.etcdctl(member, 'endpoint', 'status', '-w', 'json')
    if r.returncode: return 0, 0
    status = json.loads(r.stdout)[0]['Status']; return status['raftTerm'], status['raftIndex']
def stored(member):
    return ' '.join(c.etcdctl(member, 'get', f'/clockwork/{c.id:016x}/record-0', '--print-value-only').stdout.split('\n')[0].split()).replace(' 000000000000000000', ' ')
def start_etcd():
    for member in MEMBERS: c.start(member)
    until(lambda: stored('etcd0'), 20) or give_up('etcd did not start'); return raft('etcd0')[0]

c = Machines(replicas=2, spares=2, etcd_flags=['--heartbeat-interval=100', '--election-timeout=1000']).up(); open_account(7, 1000)
c.sig('spare1', signal.SIGSTOP); c.cut(['r0s0'], MEMBERS)
for member in MEMBERS: c.kill(member)
for member in MEMBERS: shutil.copytree(c.folder(member), c.folder(member) + '.old')
term = start_etcd(); time.sleep(4)
if 'control' in sys.argv: c.cut(['r0s0'], ['r1s0', 'spare1']); time.sleep(2)
c.sig('r0s0', signal.SIGSTOP); c.cut(['r0s0'], ['r1s0', 'spare1']); c.cut(['spare0'], MEMBERS); time.sleep(1); c.sig('spare1', signal.SIGCONT); time.sleep(3)
first = pay('r1s0', 7, 1000, seconds=15) or give_up('the shard did not go on')
c.cut(['r1s0', 'spare1'], ['spare0', *MEMBERS])
for _ in range(6):
    for member in MEMBERS: c.kill(member)
    for member in MEMBERS: shutil.rmtree(c.folder(member)); shutil.copytree(c.folder(member) + '.old', c.folder(member))
    if start_etcd() == term: break
else: give_up('the election never ended in the same term')
print(f'etcd is in term {term} again, and has "{stored("etcd0")}".', flush=True)
c.cut(['r0s0', 'spare0'], MEMBERS, 'del'); time.sleep(3); c.sig('r0s0', signal.SIGCONT)
second = pay('r0s0', 7, 1000, seconds=15)
verdict([said(first), said(second)] == ['ok', 'ok'], f'r1s0 said {first} to 1,000, and r0s0 then said {second} to another 1,000 from the same 1,000.')
