"""After a hand-over to a spare behind a wrong MTU, that spare becomes the only member replica, and the shard stays down beside two sound machines (CHG-3, FAULT-3).

Steps: the operator runs `drain r1s0 --hand-over`, as `move` does. From then on the spare's machine loses datagrams of over 1,300 bytes, both ways.
If it did so earlier, the command would refuse. r1s0 is started again 12 s later.
Expected: r0s0 and r1s0 reach each other and most voters, so they serve, as when the black hole is at a replica from the start.
Came: the command exits 0, and payments stop. The sound r0s0 says that its own long datagrams are lost. Once r1s0 is back, r0s0 is evicted for an epoch of
spare0 and the witness r1s0, which decides nothing. That lasted 75 s, to the end of the run. A restart of r0s0 with a lower `mtu` ended it.
Cause: r0s0 counted the spare's replica and its witness as two peers that miss it, and spare0 counted its own witness as one that hears it.
Control: no datagram is lost. It needs nft, in a network namespace of its own.
"""

import time

from _long_datagrams import LONG, load
from lib import give_up
from machines import CONTROL, World, until, verdict

w = World([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400).up()
idle = load(w)
code = w.run("drain", "r1s0", "--hand-over", "--seconds", 25).returncode
if code != 0:
    give_up("the hand-over failed")
if not CONTROL:
    w.isolate([3], LONG)
time.sleep(12)
w.boot(2)
serves = until(lambda: idle() < 1, 75)
w.say(w.cli("status").stdout)
verdict(not serves, f"the hand-over exits {code}; every process runs, and the last payment was {idle():.0f} s ago")
