"""`archive expire` to a time within a published file that was taken away fails at every try, and leaves the expired changes in the index (ARCH-10).

Steps: one published file has payments from before and after some time. It is taken away, as archive.md allows. `archive expire --before` that time is run twice.
Expected: it succeeds, as archive.md says that only "lists of transactions that need them fail".
Came: "is missing; put it back", after the horizon has moved.
Cause: `prune`, in crates/archive/src/writer/expiry.rs, must read a published file that lies across the horizon.
--control: the file stays.
"""

import time
from pathlib import Path

from _operating import CONTROL, Ledger, opening, verdict
from lib import new_id


def archived(place=None, **options):
    """A cluster whose file names an archive, as after `init --archive`."""
    new = Ledger(**options)
    new.archive = Path(place or new.dir + "/archive")
    Path(new.file).write_text(f'archiver = "settlement"\narchive = "{new.archive}"\n' + new.text)
    return new


def published(cluster):
    return sorted(cluster.archive.glob("changes/date=*/from-*.parquet"))


def pay(cluster, count=20):
    cluster.settle([(1, new_id(), 1 + n % 20, 10) for n in range(count)])


c = archived().up(0)
c.settle([opening(account, 10**9) for account in range(1, 21)])
time.sleep(1.5)
between = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(0.5)
pay(c)
c.cli("archive", "--until-now", check=True)
if not CONTROL:
    published(c)[0].unlink()
codes = [c.run("archive", "expire", "--yes", "--before", between).returncode for _ in range(2)]
verdict(codes[-1] == 0, f"`archive expire` exits with {codes}")
