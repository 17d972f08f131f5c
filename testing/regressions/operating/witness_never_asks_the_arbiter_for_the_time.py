"""One wall clock that is behind stops a shard while a witness stands in, and the shard still says that it serves.

The spare's wall clock is a minute behind, and the other three are right. The operator drains one replica, so the spare stands in. A
witness in an open epoch never asks the arbiter for the time, so after three seconds it hears only two clocks, goes by the earlier, and
confirms nothing. The promise is that one clock of three may be wrong by any amount. With `r0s0` as a second argument, it is the
remaining replica's clock that is behind. The script needs libfaketime.
"""
import sys, time
from lib import *

sys.excepthook = lambda kind, error, trace: give_up(repr(error))

def shard(c):
    try: return c.status()['shards'][0]
    except Exception: return {}

def until(test, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if test(): return True
        time.sleep(.1)
    return False

def need(what, test, seconds=30):
    if not until(test, seconds): give_up(what)

def pays(c): return c.cli('authorize', '--account', 1, '--amount', 1).returncode == 0

def end(is_bug, text): print(text); sys.exit(1 if is_bug else 0)

behind = sys.argv[2] if len(sys.argv) > 2 else 'spare0'
library = faketime_libraries()
c = Cluster(sys.argv[1], 26000, spares=1, crash_after=300)
c.env[behind] = dict(LD_PRELOAD=library[0], FAKETIME='-60', FAKETIME_DONT_FAKE_MONOTONIC='1')
c.up(0)
c.cli('open', '--account', 1, '--balance', 1000, check=True)
need('the cluster did not become whole', lambda: c.cli('wait', '--seconds', 5).returncode == 0)
if c.cli('drain', 'r1s0', '--seconds', 20).returncode: end(not pays(c), 'the drain was refused')
need('no witness stood in', lambda: shard(c).get('witnesses'))
time.sleep(6)
paid = sum(pays(c) for _ in range(4))
if paid == 4: end(False, 'payments went on')
end(True, f'BUG: {paid} of 4 payments were decided, while `status` exits with {c.cli("status").returncode} and /readyz says {c.get("r0s0", "/readyz")[0]}')
