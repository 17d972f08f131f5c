"""One machine's clock must not carry ledger time more than 5 s ahead (Rule 5).

There are three machines: two replicas, and one with the arbiter and the spare, which docs/operating/spares.md allows. A replica dies, and
the spare takes its place. The old machine returns as a spare, so the cluster is whole. Then the wall clock of the arbiter's
machine jumps eight days ahead, and is set right again. The promise is that a hold of seven days still keeps its money, and that
the shard serves afterward. The script needs root, `unshare`, `ip` and libfaketime. It makes a network namespace of its own,
because on loopback every process counts as a machine.
"""
import os, subprocess, sys, time
from lib import Cluster, OUT, Wire, give_up, key, new_id, faketime_libraries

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

def open_account(c, account, balance):
    if not ask(c, 'r0s0', 16, new_id(), account, balance, bytes(8)): give_up('an account could not be opened')

def pay(c, node, account, amount, request_id=None, seconds=5):
    return ask(c, node, 1, request_id or new_id(), account, amount, seconds=seconds)

def read(c, node, account, seconds=5): return ask(c, node, 3, 0, account, seconds=seconds)

def until(condition, seconds):
    end = time.time() + seconds
    while not condition():
        if time.time() > end: return False
        time.sleep(.1)
    return True

def shard(c): return c.status()['shards'][0]

def decided(c, *call):
    """Repeats an HTTP call for up to ten seconds, until it is decided."""
    for _ in range(20):
        answer = c.call(*call)
        if answer['class'] == 'decided': break
        time.sleep(.5)
    return answer

def verdict(is_broken, text): print(text); sys.exit(1 if is_broken else 0)

sys.excepthook = lambda kind, error, trace: give_up(repr(error))

if not os.environ.get('IN_NAMESPACE'):
    if subprocess.run(['unshare', '-n', 'true']).returncode: give_up('no network namespace can be made')
    os.execvpe('unshare', ['unshare', '-n', sys.executable, *sys.argv], dict(os.environ, IN_NAMESPACE='1'))
subprocess.run('ip link set lo up; for n in 2 10 11; do ip addr add 10.0.0.$n/32 dev lo; done', shell=True, check=True)
library = faketime_libraries()

class ThreeMachines(Cluster):
    def cli(s, *words, **options):
        if words[0] == 'init': words = [str(it).replace('127.0.0.100', '10.0.0.2').replace('127.0.0.', '10.0.0.') for it in words]
        return super().cli(*words, **options)

def set_clock(offset):
    with open(c.dir + '/offset.new', 'w') as file: file.write(offset + '\n')
    os.rename(c.dir + '/offset.new', c.dir + '/offset')

c = ThreeMachines(sys.argv[1], 22100, spares=1, replace_after_millis=1500, crash_after=300, **SMALL)
set_clock('+0')
c.env['arbiter'] = c.env['spare0'] = dict(LD_PRELOAD=library[0], FAKETIME_TIMESTAMP_FILE=c.dir + '/offset',
                                          FAKETIME_CACHE_DURATION='1', FAKETIME_DONT_FAKE_MONOTONIC='1')
c.up(); open_account(c, 7, 1000)

c.kill('r1s0')
is_replaced = until(lambda: shard(c)['replacements'] and not shard(c)['witnesses'], 10)
c.start('r1s0'); time.sleep(3)
hold = decided(c, 'POST', '7/holds', {'amount': '1000', 'lifetime_seconds': 7 * 86400}, key())
if hold['outcome'] != 'ok': give_up('the hold was not placed')

set_clock('+8d'); time.sleep(6)
payment = pay(c, 'r0s0', 7, 1000)
lead = payment and payment[1][0] / 1000 - time.time()
set_clock('+0'); time.sleep(4)
afterward = read(c, 'r0s0', 7, seconds=10)
verdict((payment and (payment[0] == 'ok' or lead > 5)) or not afterward,
        f"The spare {'replaced' if is_replaced else 'did not replace'} r1s0. After one machine's clock jumped, ledger time led by "
        f"{lead and round(lead)} s, and a payment of the held money got {payment and payment[0]}. "
        f"With the clock set right, the shard {'serves' if afterward else 'decides nothing'}.")
