"""The runbook's "raise `log_bytes`" leaves a cluster in which a node that fails never starts again (STAT-6, FAULT-6).

Steps: ClockworkBackupGap says to raise `log_bytes`, and the runbook changes a setting "in every host's cluster file". Do so, run
`clockwork restart`, and kill one replica once, under its unit.
Expected: the step works, as docs/internals/storage.md also says, or the runbook does not give it.
--control: `witness_bytes` is raised in its place.
"""

import re
import time
from pathlib import Path

from _shared_processes import Units
from lib import until
from machines import CONTROL, verdict

if "or raise `log_bytes`" not in Path("docs/operating/runbook.md").read_text():
    verdict(False, "the runbook does not say to raise log_bytes")
w = Units([1, 2], spares=[3], voters=[1, 2, 3], crash_after=400).up_with([("r0s0", 1), ("r1s0", 2)])
w.open(1, 1000)
key, size = ("witness_bytes", "300 MiB") if CONTROL else ("log_bytes", "32 MiB")
Path(w.file).write_text(re.sub(f"(?m)^{key} = .*", f'{key} = "{size}"', Path(w.file).read_text()))
w.hand_out()
run = w.run("restart", "--seconds", 30)
w.procs["r0s0", 1].kill()
time.sleep(1)
is_back = until(lambda: w.states()["r0s0"] == "serving", 10, 0.5)
verdict(run.returncode or not is_back, f"restart exited with {run.returncode}, and after a kill r0s0 is {w.states()['r0s0']}. {w.last_error('r0s0', 1)}")
