"""One damaged file of the index makes an archiver report no open exception, and the archiver never writes that file again (CLEAR-7, STAT-6).

Steps: a clearing row becomes an exception, and the archiver's gauge says 1. One bit is flipped in the index of exceptions, and the archiver restarts.
The feed still has every change.
Expected: the gauge says 1 again, as archive.md says that an archiver which comes upon a damaged file "writes it again from the feed".
Came: the archiver logs the file's name every 5 s and never mends it. It exports `archive_open_exceptions 0`, so ClockworkExceptionsWaiting ends,
and no other alert takes its place. `archive --until-now` exits with 0, and `exceptions` fails.
Cause: `count_open_exceptions`, in crates/clockwork/src/commands/archive.rs, begins at 0, and does not make the file a suspect of the writer.
--control: no bit is flipped.
"""

import json
import re
from pathlib import Path
from urllib.request import urlopen

from _operating import CONTROL, Ledger, need, opening, until, verdict
from lib import key


def archived(place=None, **options):
    """A cluster whose file names an archive, as after `init --archive`."""
    new = Ledger(**options)
    new.archive = Path(place or new.dir + "/archive")
    Path(new.file).write_text(f'archiver = "settlement"\narchive = "{new.archive}"\n' + new.text)
    return new


def manifest(cluster):
    return json.loads(max(cluster.archive.glob("_commits/*.jsonl")).read_text().splitlines()[0])


def flip_a_bit(file):
    contents = bytearray(file.read_bytes())
    contents[20] ^= 1
    file.write_bytes(contents)


def gauge(name):
    try:
        page = urlopen("http://127.0.0.1:7406/metrics", timeout=5).read().decode()
    except OSError:
        return None
    found = re.search(rf"^clockwork_{name} (\S+)", page, re.MULTILINE)
    return found and float(found[1])


c = archived().up(0)
c.settle([opening(account, 10**9) for account in range(1, 21)])
c.start("archive", "--metrics", "127.0.0.1:7406")
need("nothing was archived", lambda: gauge("archive_complete_timestamp_seconds"))
Path(c.dir, "rows.csv").write_text(f"account,amount,currency,life_cycle,step,reference\n1001,5200,978,{key()},P01,1\n")
c.cli("clear", c.dir + "/rows.csv")
need("the exception was not counted", lambda: gauge("archive_open_exceptions") == 1)
c.kill("archive")
if not CONTROL:
    flip_a_bit(c.archive / manifest(c)["exceptions"][0]["name"])
c.start("archive", "--metrics", "127.0.0.1:7406")
is_counted = until(lambda: gauge("archive_open_exceptions") == 1, 25)
c.run("exceptions")
verdict(is_counted, f"one exception is open, and the archiver's gauge says {gauge('archive_open_exceptions')}")
