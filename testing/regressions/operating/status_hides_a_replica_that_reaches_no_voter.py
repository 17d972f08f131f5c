"""`status` and `wait` find nothing wrong with a replica that reaches no voter, and `restart` of its peer evicts it (STAT-1, CHG-2).

Steps: r0s0's machine reaches no voter for 30 s, as behind a wrong firewall rule. `status`, `wait` and `restart r1s0` are run.
Expected: a note such as a spare gets ("it cannot reach the arbiter"), or at least a refusal that changes nothing.
Came: no note, and exit codes of 0. The restart then evicts r0s0, and leaves r1s0 draining as the last replica. Needs nft and a network namespace.
--control: the spare's machine is cut off instead.
"""

import time

from machines import CONTROL, World, verdict

w = World([1, 2], [3], voters=[4, 5, 6], crash_after=400).up()
w.open(7, 1000)
w.cut([(3 if CONTROL else 1, voter) for voter in (4, 5, 6)])
time.sleep(30)
is_told, waited = "cannot reach" in w.cli("status").stdout, w.run("wait", "--seconds", 3).returncode
is_stuck = "still draining" in w.run("restart", "r1s0", "--seconds", 10).stderr
verdict(is_stuck or not is_told, f"status tells of it: {is_told}; wait exited with {waited}; r1s0 is left draining: {is_stuck}")
