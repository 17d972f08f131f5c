"""Ledger time makes no leap while a clock contradicts it (Rule 5), also just after a cold start, and if that clock is far away.

Each replica shares its machine with a member of etcd. Both nodes restart with their machines' clocks eight days ahead. The third member's
clock is right, and its replies take 300 ms. The promise is that a hold of seven days keeps its money. With the argument `pause`, the nodes
stand still for 4 s instead.

libfaketime cannot reach etcd, so a relay on each machine moves the `Date` of its member's replies.
The script needs root, `unshare`, `nsenter`, `ip`, `etcd` and `etcdctl`. Each machine is a network namespace. It also needs libfaketime.
"""
import atexit, base64, http.client, json, os, re, shutil, signal, ssl, subprocess, sys, time
from lib import Cluster, OUT, Wire, give_up, key, new_id, faketime_libraries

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

import ctypes, email.utils, socket, struct, threading
library = faketime_libraries()

def set_clock(seconds):
    global offset
    with open(c.dir + '/offset.new', 'w') as file: file.write(f'+{seconds}\n')
    os.rename(c.dir + '/offset.new', c.dir + '/offset'); offset = seconds

def relay(raw, context, who):
    try:
        with context.wrap_socket(raw, server_side=True) as caller, caller.makefile('rb') as reader:
            member = http.client.HTTPConnection('127.0.0.1', 25090)
            while line := reader.readline():
                length = int(http.client.parse_headers(reader)['Content-Length'])
                member.request('POST', line.split()[1].decode(), reader.read(length)); response = member.getresponse(); body = response.read()
                date = email.utils.formatdate(time.time() + (offset if who != 'etcd2' else 0), usegmt=True); time.sleep(.3 if who == 'etcd2' else 0)
                caller.sendall(f'HTTP/1.1 {response.status} -\r\nDate: {date}\r\nContent-Length: {len(body)}\r\n\r\n'.encode() + body)
    except (OSError, http.client.HTTPException): pass

def listen(holder, who):
    ctypes.CDLL(None).setns(os.open(f'/proc/{holder}/ns/net', os.O_RDONLY), 0)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); context.load_cert_chain(f"{c.dir}/certificates/etcd/member-{c.host(who)}.pem")
    listener = socket.create_server((c.host(who), 25080))
    while True:
        raw = listener.accept()[0]; raw.setsockopt(6, socket.TCP_NODELAY, 1)
        threading.Thread(target=relay, args=(raw, context, who), daemon=True).start()


c = Machines({'r0s0': 'etcd0', 'r1s0': 'etcd1'})
set_clock(0)
for n in c.nodes: c.env[n] = dict(LD_PRELOAD=library[0], FAKETIME_TIMESTAMP_FILE=c.dir + '/offset', FAKETIME_CACHE_DURATION='1', FAKETIME_DONT_FAKE_MONOTONIC='1')
for m in MEMBERS: threading.Thread(target=listen, args=(c.on(m)[-1], m), daemon=True).start()
for m in MEMBERS: c.start(m, '--listen-client-urls=http://127.0.0.1:25090')
c.up(); open_account(7, 1000)
if said(ask('r0s0', 6, new_id(), 7, 1000, struct.pack('<I', 7 * 86_400_000))) != 'ok': give_up('the hold was not placed')
is_pause = 'pause' in sys.argv
for n in c.nodes: c.sig(n, signal.SIGSTOP) if is_pause else c.kill(n)
set_clock(8 * 86400); time.sleep(4 if is_pause else 0)
for n in c.nodes: c.sig(n, signal.SIGCONT) if is_pause else c.start(n)
payment = pay('r0s0', 7, 1000, new_id(int(time.time() * 1000) + 8 * 86_400_000))
for n in c.nodes: c.kill(n)
set_clock(0)
for n in c.nodes: c.start(n)
afterward = ask('r0s0', 3, 0, 7, seconds=15)
verdict(said(payment) == 'ok' or not afterward,
        f"A payment of the held money got {said(payment)}. With the clocks set right, the shard {'serves' if afterward else 'decides nothing'}.")
