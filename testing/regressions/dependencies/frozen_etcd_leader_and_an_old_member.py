"""A leader of etcd that was frozen, and one member with an old folder, must not fork a shard.

Two replicas, two spares and three members of etcd, each in a network namespace. r0s0 and etcd's leader freeze together. The other two members
elect a leader, and that doubt ends. spare0 freezes too, and r1s0 pays with spare1. One of those two members comes back with its folder from
before the election, and then reaches only the frozen ones, which wake. The old leader has kept running, and is still in its term.
The promise is that an account with 1,000 pays 1,000 only once. With `control`, the member keeps its folder. With `default`, etcd has Clockwork's timing.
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


flags = [] if 'default' in sys.argv else ['--heartbeat-interval=100', '--election-timeout=1000']
late = 'late' in sys.argv   # r0s0 freezes only after the election, with spare0.
if not late: SMALL.update(crash_after=5000, hung_after=5000)
c = Machines(replicas=2, spares=2, etcd_flags=flags).up(); open_account(7, 1000); calm()
leader, old, sound = MEMBERS; site = ['r0s0', 'spare0', leader]
def leads(member):
    status = json.loads(c.etcdctl(member, 'endpoint', 'status', '-w', 'json').stdout)[0]['Status']
    if status.get('leader') == status['header']['member_id']: return True
    for other in MEMBERS: c.etcdctl(other, 'move-leader', '%x' % status['header']['member_id'])
if not until(lambda: leads(leader), 20): give_up('etcd0 did not become the leader')
time.sleep(1); calm(); term = raft(leader)[0]
def reboot(name):
    """A new namespace, which has forgotten the packets that the old one had yet to send."""
    holder = c.spaces['gone'] = c.spaces.pop(c.host(name))
    shell(f'nsenter -n -t {holder.pid} ip link del eth0'); c.on(name)
    for other in [*site, 'r1s0', 'spare1', sound]: subprocess.run([*c.on(other), 'ip', 'neigh', 'del', c.host(name), 'dev', 'eth0'], capture_output=True)
    subprocess.run(['ip', 'neigh', 'del', c.host(name), 'dev', 'hub'], capture_output=True)
def signal_all(names, number):
    for name in names: c.sig(name, number)
print(f'{leader} leads, and has "{stored(leader)}".', flush=True)
signal_all([*['r0s0'] * (not late), leader, old, sound], signal.SIGSTOP); shutil.copytree(c.folder(old), c.dir + '/old')
c.cut([leader], [old, sound]); signal_all([old, sound], signal.SIGCONT)
def is_sure_again():
    found = c.etcdctl(sound, '--command-timeout=200ms', 'get', f'/clockwork/{c.id:016x}/record-0', '--print-value-only').stdout.split('\n')[0]
    return found and int(found.split()[-1]) > term
if not until(is_sure_again, 10): give_up('the doubt did not end')
signal_all(['r0s0', 'spare0'], signal.SIGSTOP); print(f'After the election the others have "{stored(sound)}".', flush=True)
c.cut(site, ['r1s0', 'spare1', old, sound])
first = pay('r1s0', 7, 1000, seconds=30) or give_up('r1s0 did not go on')
print(f'After the failover they have "{stored(sound)}".', flush=True)
c.kill(old); reboot(old); c.cut([old], ['r1s0', 'spare1', sound])
if 'control' not in sys.argv: shutil.rmtree(c.folder(old)); os.rename(c.dir + '/old', c.folder(old))
c.start(old); time.sleep(4)
c.sig(leader, signal.SIGCONT); time.sleep(1.5); print(f'{leader} woke, is in term {raft(leader)[0]}, and has "{stored(leader)}".', flush=True)
signal_all(site, signal.SIGCONT)
second = pay('r0s0', 7, 1000, seconds=20); print(f'Now it has "{stored(leader)}".')
if said(second) != 'ok' and not {'control', 'last'} & set(sys.argv):
    print('No fork. A replica that has lost a stream to the leader swaps in doubt, so once more.', flush=True); c.close()
    os.execvp('unshare', ['unshare', '-n', sys.executable, *sys.argv, 'last' if 'again' in sys.argv else 'again'])
verdict([said(first), said(second)] == ['ok', 'ok'], f'r1s0 said {first} to 1,000, and r0s0 then said {second} to another 1,000 from the same 1,000.')
