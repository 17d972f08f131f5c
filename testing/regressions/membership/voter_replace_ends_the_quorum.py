"""`voter replace` stops a voter that the quorum needs.

Steps: of three voters, one is cut off from the cluster's other machines, but not from the operator's, until it has been dropped.
The operator then runs `voter replace` for another voter.
Expected (VOTE-8): it refuses, as the others would have no quorum.
Came: it stops that voter, and there is no quorum.
The control cuts nothing.
"""

import time

from lib import give_up
from machines import *

w = World([1, 2], [3], voters=[2, 3, 4], replace_after_millis=3000).up()
far, other = (next(n for n in w.on(m) if n.startswith("arbiter")) for m in (4, 3))
time.sleep(2)
if not CONTROL:
    w.isolate([4])
    if not until(lambda: f"shard 0 no longer lists {far}" in w.log(other), 15):
        give_up("the voter was not dropped")
time.sleep(3)
code = w.run("voter", "replace", other, "--host", host(5)).returncode
has_quorum = until(lambda: w.status()["quorum"], 10)
verdict(not has_quorum, f"`voter replace` exited with {code}, and the voters have {'a' if has_quorum else 'no'} quorum")
