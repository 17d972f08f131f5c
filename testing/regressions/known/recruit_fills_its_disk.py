"""A spare that finds out only as it copies that it has no room for a replica must stay a witness, and its shards must go on serving (docs/operating/spares.md).

Two shards each lose one replica, which is within f. The one spare is the witness of both. Its disk has room for both witnesses and
a replica's log, but not for a shard's accounts. The script restarts the spare whenever it ends, as the systemd unit does. The promise
is that both shards still serve after `replace_after_millis`. It needs root, to mount a small disk in a namespace of its own.
"""
import os, subprocess, sys, time
from lib import Cluster, OUT, Wire, give_up, new_id

SMALL = dict(log_bytes='16MiB', witness_bytes='128MiB', id_memory='16MiB', account_memory='16MiB', feed_bytes='32MiB',
             frame_bytes='128KiB', reserve_disk='false', touch_id_memory='false')

def ask(c, node, *request, seconds=5):
    """Repeats one request until it is decided. Returns (outcome, position, balance), or None."""
    end = time.time() + seconds
    while True:
        try:
            outcome, position, balance, _ = Wire(c, node, 'issuer', timeout=1).one(*request)
            if outcome < 64: return OUT[outcome], position, balance
        except (OSError, EOFError): pass
        if time.time() > end: return None
        time.sleep(.05)

def read(c, node, account, seconds=5): return ask(c, node, 3, 0, account, seconds=seconds)

def shard(c): return c.status()['shards'][0]

def verdict(is_broken, text): print(text); sys.exit(1 if is_broken else 0)

sys.excepthook = lambda kind, error, trace: give_up(repr(error))

if not os.environ.get('IN_NAMESPACE'):
    if subprocess.run(['unshare', '-m', 'true']).returncode: give_up('no mount namespace can be made')
    os.execvpe('unshare', ['unshare', '-m', sys.executable, *sys.argv], dict(os.environ, IN_NAMESPACE='1'))
c = Cluster(sys.argv[1], 22800, shards=2, spares=1, crash_after=300, replace_after_millis=3000,
            **dict(SMALL, log_bytes='8MiB', witness_bytes='32MiB', feed_bytes=0, account_memory='256MiB', reserve_disk='false'))
os.mkdir(c.dir + '/spare0')
subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=76m', 'none', c.dir + '/spare0'], check=True)
try:
    c.up(edges=0)
    wire = Wire(c, 'r0s0', 'issuer', timeout=10)
    for batch in range(900):
        wire.many([(16, new_id(), 1000 + batch * 50 + n, 10, bytes(8) + os.urandom(4000)) for n in range(50)])
    # A place names its shard, so this finds one account of each.
    accounts = {read(c, 'r0s0', account)[1][1] >> 32: account for account in range(1000, 1020)}
    if len(accounts) != 2 or not c.wait(): give_up('the cluster is not whole')

    c.kill('r1s0'); c.kill('r1s1')
    ends, served = 0, []
    for second in range(20):
        time.sleep(1)
        served.append(sum(bool(read(c, f'r0s{number}', account, seconds=0)) for number, account in accounts.items()))
        if c.procs['spare0'].poll() is not None: ends += 1; c.start('spare0')
    if 'copying' not in c.log('spare0'): give_up('the spare was not recruited')
finally:
    if 'spare0' in c.procs: c.kill('spare0')
    subprocess.run(['umount', c.dir + '/spare0'])
verdict(sum(served[-10:]) < 16, f'The spare ended {ends} times. The number of shards that served, second by second, was {served}.')
