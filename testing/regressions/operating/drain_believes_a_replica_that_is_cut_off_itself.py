"""`drain` and `move` say "Drained" and exit 0 of the only router that serves, if the operator's site is cut off (CHG-1, CHG-2, CHG-3).

Steps: three sites, with a router in east and one in west. East, where the operator is, is cut off. Payments go on through west's router1.
The operator sees router1 as down, and runs `drain router1`, and then `move router1`.
Expected: both fail, as `drain spare0` does, or say that nobody can tell whether it runs.
Came: "Drained router1.", exit code 0, and it serves on. `move` also revokes its certificate, with no word that it may run.
Cause: crates/clockwork/src/commands/change/drain.rs:113 (62cd4fca) takes the word of any replica that answers, even one that is stalled, evicted and
hears nobody. For a router the voters are not asked, and last_router.rs:27 passes if the operator sees none serve. Release 0.3 has no such check at all.
Control: only the `admin` ports are cut. It needs nft, in a network namespace of its own.
"""

import os
import time

from machines import CONTROL, World, give_up, host, verdict

sites = {"east": [1, 4], "west": [2, 5], "north": [3]}
w = World([1, 2], spares=[3], routers=[4, 5], voters=[1, 4, 2, 5, 3], sites=sites, crash_after=400).up()
w.open(1, 1000)
w.isolate([1, 4], "tcp dport 7403" if CONTROL else "")
time.sleep(8)
w.pay(1, 1, via=["router1"], seconds=20) or give_up("west does not serve")
os.setegid(5001)  # The operator works on machine 1.
runs = [w.run("drain", "router1"), w.run("move", "router1", "--host", host(6), "--site", "west")]
os.setegid(0)
serves = bool(w.pay(1, 1, via=["router1"]))
is_sure = [it.returncode == 0 and "Nobody can tell" not in it.stdout for it in runs]
verdict(serves and any(is_sure), f"`drain` and `move` exit {[it.returncode for it in runs]}; router1 still takes payments: {serves}")
