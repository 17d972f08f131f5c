"""`migrate --currency` succeeds, and gives no account a currency, if an earlier run was interrupted (MIG-3).

Steps: run `migrate`, which warns that accounts have no currency. Interrupt it, as one would on reading that, just after its first
folder is switched. (strace kills it at a chosen rename, to make the moment certain.) Run `migrate --currency 978`.
Expected: every account has the currency, or the command says that it came too late, as it does after a whole run.
Came: exit code 0 and no word. The accounts have no currency, so they refuse every ISO 8583 message and clearing row.
The control is not interrupted.
"""

import os
import re
import struct
import subprocess
from pathlib import Path

from _common import *
from lib import give_up, new_id
from stored import stored

c, _ = stored("0.1", lambda old: len(old.up(0).settle([(16, new_id(), n, 1000, bytes(8)) for n in range(100)])), small, spares=1, crash_after=400)
# The switch of a folder begins with this file, after which the old program refuses the folder.
identity = Path(c.dir, "r0s0/identity")
old_identity = identity.read_bytes()
for when in range(1, 0 if CONTROL else 40):
    calls = "rename,renameat,renameat2"
    first = subprocess.run(
        [
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-e",
            "trace=" + calls,
            "-e",
            f"inject={calls}:signal=KILL:when={when}",
            NEW,
            "migrate",
            "--cluster",
            c.file,
        ],
        capture_output=True,
        text=True,
        check=False,
    )
    if first.returncode == 0:
        give_up("the first run was not interrupted")
    if identity.read_bytes() != old_identity:
        print(first.stderr.strip())
        break
r = c.cli("migrate", "--currency", 978)
print(r.stdout + r.stderr)
if r.returncode or "currency" in r.stdout + r.stderr:
    verdict(False, "the second run refused, or spoke of the currency")
c.text = Path(c.file).read_text()
c.voters = re.findall(r"^\[voters\.(\w+)\]", c.text, re.MULTILINE)
c.up(0)
answers = c.settle([(65, new_id(), n, 1, b"\x01" + struct.pack("<H", 978)) for n in range(100)])
refused = sum(answer[0] != 1 for answer in answers)
verdict(refused, f"`migrate --currency 978` ended with 0, and {refused} of 100 accounts refuse a payment in that currency")
