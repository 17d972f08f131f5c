"""Shared by the scripts in this folder. Standard library only; written from docs/wire.md, http.md and iso8583.md."""
import atexit, glob, http.client, json, os, re, shutil, signal, socket, ssl, struct, subprocess, sys, tempfile, time
OUT = {1:'ok',2:'insufficient_funds',3:'unknown_account',4:'already_reversed',5:'nothing_to_reverse',6:'overflow',7:'account_exists',
 8:'wrong_profile_size',9:'ledger_full',10:'frozen',11:'over_payment_cap',12:'over_daily_cap',13:'unknown_hold',14:'exceeds_hold',
 15:'too_many_holds',16:'already_expired',17:'balance_below_limit',64:'unavailable',65:'overloaded',66:'too_old',67:'id_conflict',68:'invalid',69:'forbidden',128:'unknown'}
def new_id(ms=None): return (int(time.time()*1000) if ms is None else ms) << 80 | int.from_bytes(os.urandom(10), 'little')
def key(i=None): return '%032x' % (new_id() if i is None else i)
def give_up(why): print('could not set the stage:', why); sys.exit(2)
def faketime_libraries():
    """The machine's own libfaketime, or the one that `cargo xtask regressions` has unpacked."""
    roots = ['', os.path.dirname(os.path.abspath(__file__)) + '/../../target/faketime']
    return [path for root in roots for path in glob.glob(root + '/usr/lib/*/faketime/libfaketimeMT.so.1')] or give_up('libfaketime is missing')

class Cluster:
    """Real processes, each on a loopback address of its own, so that each counts as a machine. Uses ports `port` to `port + 99`.

    Keyword arguments are keys of the cluster file. Without spares, `min_copies` is 1 unless it is given.
    A lone voter is `arbiter`, and several are `arbiter0` and so on. With `voters=None`, `init` places them.
    Each process has its folder at `dir/NAME` and its log at `dir/NAME.log`. KEEP=1 keeps them, and REGRESSION_TMP says where.
    """
    def __init__(s, binary, port, replicas=2, shards=1, init=True, spares=0, routers=0, voters=1, **sets):
        s.bin, s.port, s.R, s.P, s.procs, s.env = os.path.abspath(binary), port, replicas, shards, {}, {}
        s.dir = tempfile.mkdtemp(prefix='cw-', dir=os.environ.get('REGRESSION_TMP')); s.file = s.dir + '/cluster.toml'; s.owner = os.getpid()
        atexit.register(s.close); signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        sets = dict(dict(log_bytes='64MiB', id_memory='128MiB', account_memory='64MiB', feed_bytes='256MiB', allow_faults='true',
                         **({} if spares else {'min_copies': 1})), **sets)
        s.nodes = [f'r{r}s{p}' for r in range(replicas) for p in range(shards)]
        s.spares, s.routers = [f'spare{n}' for n in range(spares)], [f'router{n}' for n in range(routers)]
        hosts = lambda names, first: ','.join(f'127.0.0.{first + n}' for n in range(len(names)))
        s.cli('init', '--hosts', hosts(s.nodes, 10), *(['--arbiter', hosts(range(voters), 2)] if voters else []), '--replicas', replicas, '--port', port,
              *(['--spares', hosts(s.spares, 100)] if spares else []), *(['--routers', hosts(s.routers, 150)] if routers else []),
              *([] if init else ['--no-configuration']), *(['--no-archive'] if sets['allow_faults'] == 'false' else []),
              *[x for k, v in sets.items() for x in ('--set', f'{k}={v}')], check=True)
        s.text = open(s.file).read(); s.id = int(re.search(r'^id = "(\w+)"', s.text, re.M)[1], 16)
        s.voters = ['arbiter'] if voters == 1 else re.findall(r'^\[voters\.(\w+)\]', s.text, re.M)
    def address(s, name, what):
        host, port = re.search(rf'^\[\w+\.{name}\].*?^{what} = "([\d.]+):(\d+)"', s.text, re.S | re.M).groups()
        return host, int(port)
    def cli(s, *a, check=False, timeout=120):
        r = subprocess.run([s.bin, *map(str, a)], env=dict(os.environ, CLOCKWORK_CLUSTER=s.file), capture_output=True, text=True, timeout=timeout)
        if check and r.returncode: raise RuntimeError(r.stdout + r.stderr)
        return r
    def start(s, n, *extra):
        """Starts `arbiter`, `r0s0`, `spare0`, `router0`, `edge0` or `archive`, with any further options."""
        if n in ('arbiter', 'archive'): a = [n]
        elif n.startswith('arbiter'): a = ['arbiter', '--name', n]
        elif n.startswith('edge'):
            port = s.http(int(n[4:])); a = ['edge', '--number', n[4:], '--http', f'127.0.0.1:{port}', '--iso8583', f'127.0.0.1:{port + 1}']
        else: a = ['spare' if n.startswith('spare') else 'router' if n.startswith('router') else 'node', '--name', n]
        log = open(f'{s.dir}/{n}.log', 'a')
        s.procs[n] = subprocess.Popen([s.bin, *a, '--cluster', s.file, *map(str, extra)], stdout=log, stderr=log, env=dict(os.environ, **s.env.get(n, {})))
    def http(s, e=0): return s.port + 90 + 2*e
    def up(s, edges=1, edge_options=()):
        for n in s.voters + s.nodes + s.spares + s.routers: s.start(n)
        if not s.wait(s.nodes + s.routers, 60): give_up('the cluster did not start')
        for e in range(edges): s.start(f'edge{e}', *edge_options)
        time.sleep(1 if edges or s.spares else 0); return s
    def status(s): return json.loads(s.cli('status', '--json').stdout.splitlines()[-1])
    def get(s, n, path):
        c = http.client.HTTPConnection(*s.address(n, 'metrics'), timeout=1); c.request('GET', path); r = c.getresponse()
        return r.status, r.read().decode()
    def ready(s, n):
        try: return s.get(n, '/readyz')[0] == 200
        except Exception: return False
    def wait(s, nodes=None, seconds=30):
        end = time.time() + seconds
        while time.time() < end:
            if all(s.ready(n) for n in nodes or s.nodes): return True
            time.sleep(.02)
        return False
    def kill(s, n): s.procs[n].kill(); s.procs[n].wait()
    def sig(s, n, x): s.procs[n].send_signal(x)
    def rss(s, n): return int(re.search(r'VmRSS:\s+(\d+)', open(f'/proc/{s.procs[n].pid}/status').read())[1]) >> 10
    def log(s, n): return open(f'{s.dir}/{n}.log').read()
    def epoch(s): return s.status()['epoch']
    def feed(s, start='start'): return [json.loads(l) for l in s.cli('feed', '--from', start, '--until-now', check=True).stdout.splitlines()]
    def call(s, method, path, body=None, k=None, e=0):
        c = http.client.HTTPConnection('127.0.0.1', s.http(e), timeout=10)
        c.request(method, path if path.startswith('/') else '/v1/accounts/' + path, None if body is None else json.dumps(body),
                  {'Content-Type': 'application/json', 'Idempotency-Key': k or key()})
        return json.loads(c.getresponse().read())
    def close(s):
        if os.getpid() != s.owner: return
        for n in s.procs: s.kill(n)
        if not os.environ.get('KEEP'): shutil.rmtree(s.dir, ignore_errors=True)

def request(tag, kind, i, account, amount=0, payload=b''):
    return struct.pack('<IBH16sQQ', tag, kind, len(payload), i.to_bytes(16, 'little'), account, amount % 2**64) + payload
def message(body): return struct.pack('<IB', len(body) + 1, 2) + body

class Wire:
    def __init__(s, c, node, holder='gateway', timeout=3):
        role = 'router' if node.startswith('router') else 'spare' if node.startswith('spare') else 'node'
        x = ssl.create_default_context(cafile=c.dir + '/certificates/authorities.pem'); x.load_cert_chain(f'{c.dir}/certificates/holders/{holder}.pem')
        raw = socket.create_connection(c.address(node, 'gateways'), timeout); raw.setsockopt(6, socket.TCP_NODELAY, 1)
        s.s = x.wrap_socket(raw, server_hostname=f'{node}.{role}.{c.id:016x}.clockwork.internal'); s.f = s.s.makefile('rb'); s.tag = 0
        s.s.sendall(struct.pack('<IB8sHQ', 19, 1, b'CLOCKWRK', 1, c.id))
    def read(s):
        h = s.f.read(4)
        if len(h) < 4: raise EOFError
        n = struct.unpack('<I', h)[0]; m = s.f.read(n)
        if len(m) < n or m[0] == 128: raise EOFError(m[2:])
        return m
    def answers(s):
        while (m := s.read())[0] != 130: pass
        at = 1
        while at < len(m):
            tag, o, n, slot, place, bal = struct.unpack_from('<IBHQQq', m, at); at += 31 + n
            yield tag, (o or 128, (slot, place), bal, m[at-n:at])
    def many(s, reqs):
        base, body, out = s.tag, b'', b''; s.tag += len(reqs)
        for j, r in enumerate(reqs):
            b = request(base + j, *r)
            if len(body) + len(b) > 65000: out += message(body); body = b''
            body += b
        s.s.sendall(out + message(body)); got = {}
        while len(got) < len(reqs): got.update(s.answers())
        return [got[base + j] for j in range(len(reqs))]
    def one(s, *r): return s.many([r])[0]

FIX = {3:6,4:12,6:12,7:10,8:8,11:6,12:6,13:4,18:4,25:2,28:9,37:12,38:6,39:2,41:8,42:15,49:3,51:3,70:3,90:42,95:42}; VAR = {2:2,32:2,33:2,35:2,44:2,54:3,60:3,62:3,63:3}
class Iso:
    def __init__(s, c, e=0): s.s = socket.create_connection(('127.0.0.1', c.http(e) + 1), 5); s.f = s.s.makefile('rb')
    def ask(s, t, f):
        bits = sum(1 << 128 - k for k in f); two = bits % 2**64 != 0
        b = (t + ('%032X' % (bits | two << 127))[:32 if two else 16] + ''.join(f[k] if k in FIX else '%0*d' % (VAR[k], len(f[k])) + f[k] for k in sorted(f))).encode()
        s.s.sendall(struct.pack('>H', len(b)) + b)
        m = s.f.read(struct.unpack('>H', s.f.read(2))[0]).decode(); n = 32 if int(m[4], 16) & 8 else 16
        bits, at, r = int(m[4:4+n].ljust(32, '0'), 16), 4 + n, {}
        for k in range(2, 129):
            if bits >> 128 - k & 1:
                if k in VAR: n = int(m[at:at+VAR[k]]); at += VAR[k]
                else: n = FIX[k]
                r[k] = m[at:at+n]; at += n
        return r
def f7(t=None): return time.strftime('%m%d%H%M%S', time.gmtime(t))
