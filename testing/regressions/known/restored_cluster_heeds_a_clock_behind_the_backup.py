"""A clock that is behind the last committed ledger time has no say (Rule 5). In a restored cluster that is the backup's time.

A backup with a hold of seven days is restored some seconds later. The new arbiter's clock is a day behind. The promise is that the new cluster
serves. With `r1s0` as a second argument it is that node's clock. With `ahead`, both replicas' clocks are eight days ahead instead, and the
promise is that the held money is not spent. The script needs libfaketime.
"""
import sys, time
from lib import *

sys.excepthook = lambda kind, error, trace: give_up(repr(error))

def faked(offset): return dict(LD_PRELOAD=faketime_libraries()[0], FAKETIME=offset, FAKETIME_DONT_FAKE_MONOTONIC='1')

def payment(c, milliseconds_ahead):
    """The outcome of a payment of the held money, if one is decided within 15 s."""
    end = time.time() + 15
    while time.time() < end:
        try:
            outcome = Wire(c, 'r0s0').one(1, new_id(int(time.time() * 1000) + milliseconds_ahead), 1, 1000)[0]
            if outcome < 64: return OUT[outcome]
        except (OSError, EOFError): pass
        time.sleep(.1)

wrong = sys.argv[2] if len(sys.argv) > 2 else 'arbiter'
old = Cluster(sys.argv[1], 24100, crash_after=300).up(0)
old.cli('open', '--account', 1, '--balance', 1000, check=True)
if Wire(old, 'r0s0').one(6, new_id(), 1, 1000, struct.pack('<I', 7 * 86_400_000))[0] != 1: give_up('the hold was not placed')
old.cli('backup', '--to', old.dir + '/backup', check=True)
for name in old.procs: old.kill(name)

new = Cluster(sys.argv[1], 24200, init=False, crash_after=300)
new.env = {name: faked('+8d') for name in new.nodes} if wrong == 'ahead' else {wrong: faked('-1d')}
new.cli('restore', '--from', old.dir + '/backup', '--name', ','.join(new.nodes), check=True)
new.start('arbiter'); time.sleep(1)
new.cli('restore', '--from', old.dir + '/backup', '--configuration', check=True)
for name in new.nodes: new.start(name)
outcome = payment(new, 8 * 86_400_000 if wrong == 'ahead' else 0)
print(f'a payment of the held money got {outcome or "no decision in 15 s"}')
sys.exit(1 if outcome == 'ok' or (outcome is None and wrong != 'ahead') else 0)
