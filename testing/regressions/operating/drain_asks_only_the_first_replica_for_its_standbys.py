"""With three replicas, `drain` exits 0 and payments stop, if the second replica that stays loses its long datagrams to the spare (CHG-1, CHG-2).

Steps: spare1 is down, and the link between r1s0's machine and spare0's loses datagrams of over 1,300 bytes. r1s0 knows, and counts no standby. The operator drains r2s0.
Expected: the drain is refused, as it is when the same fault is at r0s0.
Came: "Drained r2s0.", and no batch is decided until r2s0 is started again.
Cause: crates/protocol/src/membership/change.rs:121 takes the standbys of the first replica that stays (`find_map`), although a witness needs a path to each.
Control: the fault is at r0s0. It needs nft, in a network namespace of its own.
"""

import time

from _long_datagrams import LONG, load
from machines import CONTROL, World, verdict

w = World([1, 2, 3], replicas=3, spares=[4, 5], voters=[1, 2, 3, 4, 5], crash_after=400).up()
bad = 1 if CONTROL else 2
w.kill("spare1")
w.cut([(bad, 4), (4, bad)], LONG)
w.entries = lambda: ["r1s0", "r0s0", "r2s0"]  # The gateway's home is r1s0.
idle = load(w)
time.sleep(8)
code = w.run("drain", "r2s0", "--seconds", 10).returncode
time.sleep(20)
w.say(w.cli("status").stdout)
verdict(idle() > 10, f"`drain` exits {code}; the last payment was {idle():.0f} s ago")
