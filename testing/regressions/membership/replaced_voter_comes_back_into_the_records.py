"""A replaced voter takes its seat back once its successor has been dropped.

Steps: five voters. The machine of one dies, and `voter replace` gives it a new host, where it serves. The old machine comes back,
with its old cluster file, and stays out. Then the new host is down for longer than `replace_after_millis`.
Expected (VOTE-5): "A replaced voter stays out."
Came: the old process names itself in the records, is dropped, and names itself again, without end.
The control leaves the new host on.
"""

import re
import time

from lib import give_up
from machines import *

w = World([1, 2], [3], voters=[1, 2, 3, 4, 5], replace_after_millis=3000).up()
voter, other = (next(n for n in w.on(m) if n.startswith("arbiter")) for m in (5, 3))
w.off(5)
if w.run("voter", "replace", voter, "--host", host(6)).returncode:
    give_up("the voter was not replaced")
w.name_machines()
w.hand_out()
w.boot(6)
if w.run("wait", "--seconds", 20).returncode:
    give_up("the cluster is not whole")
time.sleep(3)
w.start(voter, 5)
time.sleep(3)
seen = len(w.log(other))
if not CONTROL:
    w.off(6)
time.sleep(16)
returns = len(re.findall(rf"record names the voters \[.*{voter}", w.log(other)[seen:]))
verdict(returns, f"the replaced voter was named in the records {returns} times in 16 s")
