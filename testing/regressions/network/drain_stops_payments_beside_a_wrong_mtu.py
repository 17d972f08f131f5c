"""`wait` and `drain` exit 0, and payments stop, if the path that must take over drops long datagrams (CHG-1, CHG-2, STAT-4).

Steps: the spare's machine loses datagrams of over 1,300 bytes, as behind a tunnel to a third site. No alert is pending. The operator drains r1s0.
With --routers, the paths from r0s0 to the routers lose them instead.
Expected: the drain is refused, as it is when the link is cut.
Came: "Drained r1s0.", and no batch is decided until r1s0 is started again.
Cause: an idle path carried only short heartbeats, which were padded only once a member was missed.
Control: no datagram is lost. It needs nft, in a network namespace of its own.
"""

import sys
import time

from _long_datagrams import LONG, load
from machines import CONTROL, World, verdict

routers = [4, 5] if "--routers" in sys.argv else []
w = World([1, 2], spares=[3], routers=routers, voters=[1, 2, 3], crash_after=400).up()
if not CONTROL:
    w.cut([(1, 4), (4, 1), (1, 5), (5, 1)] if routers else [(1, 3), (3, 1), (2, 3), (3, 2)], LONG)
idle = load(w)
time.sleep(10)
codes = [w.run(*it, "--seconds", 10).returncode for it in (["wait"], ["drain", "r1s0"])]
time.sleep(15)
verdict(idle() > 10, f"`wait` and `drain` exit {codes}; the last payment was {idle():.0f} s ago")
