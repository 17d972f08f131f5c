"""The documented way back from a finalized upgrade leaves an archive that the previous release can neither go on with nor read (ARCH-11, STAT-6).

Steps: take the backup of step 1 of upgrading.md with 0.5, upgrade, copy the archive, finalize, and dismiss one exception. Then go back as that page says: restore the
backup with 0.5 by the runbook, with the archive's copy, and run its archiver with `--after-restore`.
Expected: it "takes out what came after the backup", or upgrading.md says what else to do.
Came, from 0.3 and with the same archive: the archiver exits with "the archive's file ... is damaged ... put a sound copy back" of a sound file. The notice stays, so no reader works.
Control: nothing is resolved after finalizing. The script uses the copy only if the manual's text says so.
"""

import json
import os
import shutil
import sys
from pathlib import Path

from _operating import CONTROL, Ledger, need, opening, verdict
from lib import key
from stored import previous_program

release = previous_program()
old = Ledger(release)
with_archive, backup, path = f'archive = "{old.dir}/archive"\narchiver = "settlement"\n', old.dir + "/saved", Path(old.dir, "day.csv")
Path(old.file).write_text(with_archive + old.text)
old.up(edges=0).ask(*opening(2, 1000))
old.cli("backup", "--to", backup, check=True)
old.kill_all()
old.bin = os.path.abspath(sys.argv[1])
old.up(edges=0).whole().start("archive")
need("the archive", lambda: old.cli("exceptions").returncode == 0)
old.kill("archive")
shutil.copytree(old.dir + "/archive", old.dir + "/copy")
old.start("archive")
old.run("upgrade", "--finalize", check=True)
path.write_text(f"account,life_cycle,amount,currency,step,reference\n1,{key()},700,978,P01,74\n")
old.run("clear", path)
[listed] = json.loads(old.cli("exceptions", "--json", check=True).stdout)["exceptions"]
if not CONTROL:
    old.run("resolve", listed["key"], "--dismiss", check=True)
old.cli("archive", "--until-now", check=True)
old.kill_all()

c = Ledger(release, port=7200, init=False)
guide = (Path(__file__).resolve().parents[3] / "docs/operating/upgrading.md").read_text()
uses_copy = "copy [the archive]" in guide and "Give that cluster the archive's copy" in guide
Path(c.file).write_text((with_archive.replace("/archive", "/copy") if uses_copy else with_archive) + c.text)
for name in c.voters:
    c.start(name)
c.cli("restore", "--from", backup, "--name", "r0s0,r1s0", check=True)
need("the configuration", lambda: c.cli("restore", "--from", backup, "--configuration").returncode == 0)
for name in c.nodes + c.spares:
    c.start(name)
codes = [c.whole().run("archive", "--after-restore", "--until-now").returncode, c.run("exceptions").returncode]
verdict(codes == [0, 0], f"the archiver and `exceptions` exit {codes}")
