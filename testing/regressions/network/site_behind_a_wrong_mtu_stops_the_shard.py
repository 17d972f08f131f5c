"""If one site's link loses long datagrams, and that site has more of a shard's machines than the others, the shard stops for good beside two sound sites (SITE-1, SITE-5, FAULT-3, FAULT-6).

Steps: the layout of sites.md, with a replica in east and in west, and two spares on two machines in north. North's link loses datagrams of over 1,300 bytes.
West's replica is restarted once. With --replica-site, west has a replica and two spares, north has one spare, west's link loses them, and nothing else happens.
Expected: the two sound sites serve, as they do if the bad site is cut off altogether.
Came: the sound replicas say that their own long datagrams are lost. The last epoch has a member of the bad site, and nothing is decided until the link is repaired.
Cause: crates/protocol/src/node/frames.rs:136 (691e1c68) counts the machines that miss its padding. One site's link is one fault, but counts once for each machine behind it,
and machines of the node's own site count as hearing it. 0.3 has it too.
Control: the bad site is cut off altogether. It needs nft, in a network namespace of its own.
"""

import sys
import time

from _long_datagrams import LONG, load
from machines import CONTROL, World, until, verdict

if "--replica-site" in sys.argv:
    bad, w = (
        [2, 5, 6],
        World(
            [1, 2],
            spares=[5, 6, 3],
            voters=[1, 2, 3],
            sites={"east": [1], "west": [2, 5, 6], "north": [3]},
            crash_after=400,
        ),
    )
else:
    bad, w = (
        [3, 4],
        World(
            [1, 2],
            spares=[3, 4],
            voters=[1, 2, 3],
            sites={"east": [1], "west": [2], "north": [3, 4]},
            crash_after=400,
        ),
    )
idle = load(w.up())
time.sleep(1)
w.isolate(bad, "" if CONTROL else LONG)
time.sleep(2)
if "--replica-site" not in sys.argv:
    w.kill("r1s0")
    time.sleep(3)
    w.start("r1s0")
time.sleep(5)
serves = until(lambda: idle() < 1, 60)
w.say(w.cli("status").stdout)
verdict(
    not serves,
    f"every process runs, two sites are sound, and the last payment was {idle():.0f} s ago",
)
