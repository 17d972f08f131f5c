"""One member of etcd with an old folder must not fork a shard, even if etcd then elects a second leader in a term that it has had.

Two replicas, two spares and three members of etcd, each in a network namespace. etcd2 is down while etcd0 and etcd1 elect a leader.
etcd1 then comes back with its folder from before that election, and elects another with etcd2 while etcd0 is down: in the same term.
The shard changes its epoch. etcd0 returns with its own sound disk, and for good keeps a configuration that the others have replaced.
Later r0s0 and spare0 pause while r1s0 pays, and wake cut off from all but etcd0. The promise is that an account with 1,000 pays 1,000 only once.
With the argument `control`, etcd1 keeps its folder. It needs root, unshare, nsenter, ip, etcd and etcdctl.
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
def is_calm(): status = c.status(); return status['arbiter_state'] == 'serving' and not status['shards'][0]['witnesses'] and all(n['state'] == 'serving' for n in status['nodes'])
def calm():
    if not until(is_calm, 30): give_up('the cluster is not whole')

c = Machines(replicas=2, spares=2, etcd_flags=['--heartbeat-interval=100', '--election-timeout=1000']).up(); open_account(7, 1000)
for member in MEMBERS: c.kill(member)
shutil.copytree(c.folder('etcd1'), c.dir + '/old')
c.start('etcd0'); c.start('etcd1'); time.sleep(2); calm(); time.sleep(15)
term, index = raft('etcd0')
c.kill('etcd0'); c.kill('etcd1')
if 'control' not in sys.argv: shutil.rmtree(c.folder('etcd1')); os.rename(c.dir + '/old', c.folder('etcd1'))
c.start('etcd1'); c.start('etcd2'); time.sleep(2); calm()
c.sig('r1s0', signal.SIGSTOP); time.sleep(1); c.sig('r1s0', signal.SIGCONT); time.sleep(.5); calm()
print(f'etcd0 stopped in term {term} at index {index}. The others have changed the epoch by (term, index) {raft("etcd1")}.', flush=True)
if not until(lambda: raft('etcd1')[1] > index + 2, 60): give_up('etcd writes nothing')
c.start('etcd0')
if not until(lambda: all(state in ('leader', 'follower') for state in c.etcd_states()), 30): give_up('etcd0 did not come back')
time.sleep(2); values, status = [stored(member) for member in MEMBERS], c.cli('status')
print(f'All three members serve, and `status` exits with {status.returncode}. They have {values}.', flush=True)

for name in ('r0s0', 'spare0'): c.sig(name, signal.SIGSTOP)
time.sleep(1.5); first = pay('r1s0', 7, 1000, seconds=10) or give_up('r1s0 did not go on')
c.cut(['r0s0', 'spare0'], ['r1s0', 'spare1', 'etcd1', 'etcd2'])
for name in ('r0s0', 'spare0'): c.sig(name, signal.SIGCONT); time.sleep(1.5)
second = pay('r0s0', 7, 1000, seconds=10)
is_forked = [said(first), said(second)] == ['ok', 'ok']
if not is_forked and 'control' not in sys.argv and 'last' not in sys.argv:
    print('No fork. A replica that happens to ask etcd0 too early mends it, so once more.', flush=True); c.close()
    os.execvp('unshare', ['unshare', '-n', sys.executable, *sys.argv, 'last' if 'again' in sys.argv else 'again'])
verdict(is_forked, f'r1s0 said {first} to 1,000, and r0s0 then said {second} to another 1,000 from the same 1,000.')
