"""`restart` ends a voter whose cluster file or certificate has a mistake, where it should refuse (CHG-3).

Steps: on a whole cluster, cut `holders/arbiter.pem` short, as an interrupted copy does. Running voters pass over a damaged file.
Run `clockwork restart`, which begins with the voters. (An unknown key in the hosts' cluster file does the same.)
Expected: it refuses and changes nothing, as changing.md's table says and as it does for a node.
Came: arbiter0 executes its program again, which exits. The voter is down and cannot be started, and the command waits out its
`--seconds` (900 by default) and blames a refused connection.
The control leaves the certificate alone.
"""

import os
import time

from _common import *
from lib import give_up

c = Small(NEW, 7000, spares=1, crash_after=400).up(0)
c.cli("wait", "--seconds", 30, check=True)
if not CONTROL:
    os.truncate(c.dir + "/certificates/holders/arbiter.pem", 100)
time.sleep(2)
if not all(map(c.runs, c.voters)):
    give_up("a voter ended before the restart")
r = c.cli("restart", "--seconds", 15)
print(r.stderr.strip()[-300:])
down = [name for name in c.procs if not c.runs(name)]
verdict(down, f"restart ended with {r.returncode}, and these processes are down: {down}")
