"""A payment whose output is lost exits 5 without a word, so nobody has the ID with which to retry or reverse it.

Steps: `authorize`, without `--id`, writes to /dev/full.
Expected (STAT-3): an unknown request "can be retried by `--id`", so standard error has the ID and the cause.
Came: the account is debited, and standard error is empty.
Control: the output is kept.
"""

import re
import subprocess

from _operating import CONTROL, Ledger, opening, verdict

c = Ledger().up(edges=0).whole()
c.ask(*opening(1, 1000))
with open("/dev/full", "w") as full:
    line = [c.bin, "authorize", "--account", "1", "--amount", "5", "--cluster", c.file]
    run = subprocess.run(line, stdout=subprocess.PIPE if CONTROL else full, stderr=subprocess.PIPE, text=True, check=False)
said = (run.stdout or "") + run.stderr
c.run("balance", "--account", 1)
verdict(re.search("[0-9a-f]{32}", said), f"it exits {run.returncode}, and says {said!r}")
