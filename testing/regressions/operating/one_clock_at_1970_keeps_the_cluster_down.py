"""One machine that boots with its clock at 1970 keeps the whole cluster from starting.

After a power cut the arbiter's machine has lost its time. It takes every certificate for one that is not valid yet, so no node can
reach it. With `r1s0` as a second argument it is that node's machine, and its shard waits. The promise is that one clock of three may be
wrong by any amount. The script needs libfaketime.
"""
import signal, sys, time
from lib import *

sys.excepthook = lambda kind, error, trace: give_up(repr(error))

def until(test, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if test(): return True
        time.sleep(.1)
    return False

def pays(c): return c.cli('authorize', '--account', 1, '--amount', 1).returncode == 0

def end(is_bug, text): print(text); sys.exit(1 if is_bug else 0)

wrong = sys.argv[2] if len(sys.argv) > 2 else 'arbiter'
library = faketime_libraries()
c = Cluster(sys.argv[1], 26970, spares=1, crash_after=300).up(0)
c.cli('open', '--account', 1, '--balance', 1000, check=True)
for name in c.procs: c.sig(name, signal.SIGSTOP)
for name in c.procs: c.kill(name)
c.env[wrong] = dict(LD_PRELOAD=library[0], FAKETIME='@1970-01-02 00:00:00', FAKETIME_DONT_FAKE_MONOTONIC='1')
for name in list(c.procs): c.start(name)
if until(lambda: pays(c), 20): end(False, 'payments went on')
end(True, 'BUG: nothing was served in 20 s; ' + next((note for note in c.status()['notes'] if 'certificate' in note), ''))
