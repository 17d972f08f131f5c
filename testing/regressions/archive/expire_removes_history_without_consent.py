"""`archive expire` removed history for good, with no preview and no consent (ARCH-10).

Three changes lie before a time and two after it. Without --yes, with --dry-run, and on a terminal that says no, the command must tell of the three and
remove nothing. On a terminal that says yes, it must remove them.
"""

import datetime
import os
import subprocess
import time
from pathlib import Path

from small_ledger import CALM, Ledger, verdict, words

c = Ledger(archive=True, **CALM).up(0)
c.open(1, 5000)
for is_first in True, False:
    c.pay(1, 10), c.pay(1, 20)
    c.cli("archive", "--until-now", check=True)
    if is_first:
        time.sleep(0.1)
        before = f"{datetime.datetime.now(datetime.UTC):%Y-%m-%dT%H:%M:%S.%fZ}"
        time.sleep(0.1)


def contents():
    return {path: path.read_bytes() for path in Path(c.dir, "archive").rglob("*") if path.is_file()}


def expire(*options, typed=None):
    earlier, (keyboard, terminal) = contents(), os.openpty()
    os.write(keyboard, f"{typed}\n".encode())
    command = [c.bin, "archive", "expire", "--before", before, *options]
    stdin, environment = terminal if typed else subprocess.DEVNULL, dict(os.environ, CLOCKWORK_CLUSTER=c.file)
    run = subprocess.run(command, stdin=stdin, env=environment, capture_output=True, text=True, check=False)
    print(run.returncode, words(run))
    return run.returncode, "up to 3 of the archive's 5 changes" in run.stdout, contents() == earlier


found = [expire(), expire("--dry-run"), expire(typed="no"), expire(typed="yes")]
expected = [(1, True, True), (0, True, True), (1, True, True), (0, True, False)]
verdict(found == expected, f"each exit code, whether it told what would go, and whether all stayed: {found}")
