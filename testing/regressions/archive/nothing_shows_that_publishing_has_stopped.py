"""When a broken run holds up all publishing, `status` and the archiver's metrics show a healthy archive, so no alert can fire (STAT-6, ARCH-13).

Steps: a busy cluster's feed goes round before a run is published. That run is damaged, so the feed cannot replace it. The archiver runs on, and more payments come.
Expected: `status` or a metric says that nothing is published any more. In 0.3 the archiver ended, and ClockworkNoArchiver fired.
Came: only the log says so. `status` has no note, and `archive_complete_timestamp_seconds`, "up to which the archive has every change", keeps up with the clock.
Cause: `Archive::status`, in crates/archive/src/status.rs, and `page`, in crates/clockwork/src/commands/archive.rs, go only by the tracks, and not by the oldest unpublished run.
--control: no bit is flipped.
"""

import json
import re
import time
from pathlib import Path
from urllib.request import urlopen

from _operating import CONTROL, Ledger, opening, until, verdict
from lib import new_id


def archived(place=None, **options):
    """A cluster whose file names an archive, as after `init --archive`."""
    new = Ledger(**options)
    new.archive = Path(place or new.dir + "/archive")
    Path(new.file).write_text(f'archiver = "settlement"\narchive = "{new.archive}"\n' + new.text)
    return new


def manifest(cluster):
    return json.loads(max(cluster.archive.glob("_commits/*.jsonl")).read_text().splitlines()[0])


def published(cluster):
    return sorted(cluster.archive.glob("changes/date=*/from-*.parquet"))


def flip_a_bit(file):
    contents = bytearray(file.read_bytes())
    contents[20] ^= 1
    file.write_bytes(contents)


def pay(cluster, count=20):
    cluster.settle([(1, new_id(), 1 + n % 20, 10) for n in range(count)])


def gauge(name):
    try:
        page = urlopen("http://127.0.0.1:7406/metrics", timeout=5).read().decode()
    except OSError:
        return None
    found = re.search(rf"^clockwork_{name} (\S+)", page, re.MULTILINE)
    return found and float(found[1])


c = archived(feed_bytes="4MiB", id_memory="128MiB").up(0)
c.settle([opening(account, 10**9) for account in range(1, 21)])
c.start("archive", "--file-seconds", 3600)
for _ in range(450):
    pay(c, 1000)
time.sleep(2)
c.kill("archive")
if not CONTROL:
    flip_a_bit(c.archive / manifest(c)["runs"][0]["name"])
c.start("archive", "--file-seconds", 1, "--metrics", "127.0.0.1:7406")
pay(c)
# `status` calls an archive behind after 60 s.
if until(lambda: published(c), 65):
    verdict(True, "the files are published")
print(c.log("archive").splitlines()[-1])
status, lag = c.run("status"), time.time() - (gauge("archive_complete_timestamp_seconds") or 0)
is_noted = bool(status.returncode or re.search("the archive|no archiver|publish", status.stdout))
verdict(is_noted or lag > 60, f"nothing has been published for 65 s, `status` has {'a' if is_noted else 'no'} note, and the gauge is {lag:.0f} s behind")
