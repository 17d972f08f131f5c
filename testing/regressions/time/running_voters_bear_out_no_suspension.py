"""Voters that ran on do not bear out a suspension of the shard's hosts, so it stops for five minutes (FAULT-6).

protocol.md, Rule 5: each node counts "by each peer's and voter's" monotonic clock, "so a machine that kept running bears out a suspended one".

Steps: both replicas and the spare are suspended for 16 s: they are stopped, and their monotonic clocks all but stand still. The voters run on.

Expected: the shard serves as it wakes, as release 0.3 does.
Came: it refuses, as "every monotonic clock contradicts" the wall clocks.

Cause: no real voter sends its monotonic clock. `Store::clock` (arbiter/src/voter/store.rs) returns `MachineTime::fresh`, with
`monotonic: None`. Only the simulator's voters fill that field.

Control (--control): the spare runs on too.
"""

import signal
import sys
import time

from lib import give_up
from voters import WithVoters, verdict

c = WithVoters(7000, spares=1, crash_after=400).up(0)
if c.cli("wait", "--seconds", 30).returncode:
    give_up("the cluster is not whole")
c.open(7, 1000)
sleepers = c.nodes if "--control" in sys.argv else c.nodes + c.spares
for name in sleepers:
    c.cli("fault", "clock", name, "--monotonic-drift-ppm=-900000", check=True)
    c.sig(name, signal.SIGSTOP)
time.sleep(16)
for name in sleepers:
    c.sig(name, signal.SIGCONT)
for name in sleepers:
    c.cli("fault", "clock", name, "--monotonic-drift-ppm=0", check=True)
answer = c.pay("r0s0", 7, 1, seconds=20)
verdict(not answer, f"after the suspension a payment gets {answer}; {c.cli('status').stdout.strip().splitlines()[-1]}")
