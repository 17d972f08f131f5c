"""After an accepted loss, one damaged published file stops all archiving for good, and `archive --until-now --accept-gap` never ends (ARCH-11, ARCH-4).

Steps: ten small files are published, as in ten quiet minutes, so the first eight get a merged copy. One bit is flipped in the fourth.
Their payments are then given up by `accept-loss`, and the shard serves again.
Expected (archive.md, "Running it"): the archiver writes the file again, or else names it "and archiving goes on".
Came: it logs "lost changes cannot be taken out yet" for ever and follows no shard, so payments stop once the feed is full. The command neither ends nor fails.
Cause: the manifest lists only the merged copy, so `mend_suspects`, in crates/archive/src/writer/mending.rs, finds no entry and clears the suspect.
`Work::keep` then tries the repair for ever, and every `ShardFollower::follow` waits for it.
--control: the bit is flipped in the last file, which has no merged copy.
"""

import json
import shutil
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, until, verdict
from lib import give_up, new_id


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


c = archived(crash_after=100, replace_after_millis=3_600_000).up(0).whole()
c.settle([opening(account, 10**9) for account in range(1, 21)])
c.kill("r1s0")
for _ in range(10):
    pay(c)
    c.cli("archive", "--until-now", check=True)
if manifest(c)["runs"][0]["role"] != "merged":
    give_up("no files were merged")
flip_a_bit(published(c)[-1 if CONTROL else 3])
c.kill("r0s0")
c.kill("spare0")
shutil.rmtree(c.dir + "/spare0")
c.start("r1s0")
c.start("spare0")
need("no loss was accepted", lambda: c.cli("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers").returncode == 0)
slot = c.ask(1, new_id(), 1, 10)[1][0]
c.start("archive", "--until-now", "--accept-gap")
until(lambda: c.procs["archive"].poll() is not None, 30)
print(c.log("archive").splitlines()[-1])
has_it = manifest(c)["tracks"][0]["slot"] >= slot
verdict(has_it, f"the archive {'has' if has_it else 'lacks'} the payment after the loss, and the command's exit code is {c.procs['archive'].poll()}")
