"""After a restore, one damaged published file keeps the archivers from archiving anything of the new cluster (ARCH-11; archive.md, "Running it").

Steps: a file has changes from before and after a backup, and one of its bits is flipped. The backup is restored, and an archiver runs with `--after-restore --accept-gap`.
Expected: "The log names the file every 10 s, and archiving goes on", as the feed no longer has the file's changes.
Came: no shard is followed, so the new cluster refuses payments once its feed is full. The only advice is to put back a sound copy.
Cause: `ShardFollower::follow`, in crates/archive/src/writer/shard.rs, waits for `Work::repair`, which stops at the first file that it cannot read.
--control: no bit is flipped.
"""

import json
from pathlib import Path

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


def restored(old, **options):
    new, backup = archived(old.archive, port=7200, init=False, **options), old.dir + "/backup"
    new.cli("restore", "--from", backup, "--name", ",".join(new.nodes), check=True)
    for name in new.voters:
        new.start(name)
    new.cli("restore", "--from", backup, "--configuration", check=True)
    for name in new.nodes + new.spares:
        new.start(name)
    return new.whole()


c = archived().up(0)
c.settle([opening(account, 10**9) for account in range(1, 21)])
c.cli("backup", "--to", c.dir + "/backup", check=True)
pay(c)
c.cli("archive", "--until-now", check=True)
c.kill_all()
if not CONTROL:
    flip_a_bit(published(c)[-1])
c = restored(c)
slot = c.ask(1, new_id(), 1, 10)[1][0]
c.start("archive", "--after-restore", "--accept-gap")
has_it = until(lambda: manifest(c)["tracks"][0]["slot"] >= slot, 25)
print(c.log("archive").splitlines()[-1])
verdict(has_it, f"the archive {'has' if has_it else 'still lacks'} the new cluster's first payment")
