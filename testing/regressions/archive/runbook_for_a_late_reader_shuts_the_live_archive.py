"""Step 4 of the runbook's "A reader has fallen behind the feed" fails on a cluster with an archive, and its error's advice shuts that archive (STAT-6).

Steps: on a cluster that serves, take a backup, and run `restore --from PLACE --dir D --replicas 1` to list the balances, as that step says.
If it is refused, follow its advice: "give --archive with its place", since the archive is not gone.
Expected: the step works, as in release 0.3, and the live archive can still be read.
Came: exit code 1. With `--archive` it leaves a notice that no archiver of the live cluster removes, so `exceptions` and lookups fail from then on.
Control: the step has `--without-archive`. The script takes that option from the runbook's text.
"""

from pathlib import Path

from _operating import CONTROL, SMALL, Ledger, need, opening, verdict

c = Ledger()
Path(c.file).write_text('archive = "archive"\narchiver = "settlement"\n' + c.text)
c.up(edges=0).start("archive")
c.ask(*opening(1, 1000))
need("the archive", lambda: c.cli("exceptions").returncode == 0)
c.cli("backup", "--to", c.dir + "/saved", check=True)
step = ["restore", "--from", c.dir + "/saved", "--dir", c.dir + "/D", "--replicas", 1, *(f"--set={name}={size}" for name, size in SMALL.items())]
has_option = "--dir D --replicas 1 --without-archive" in (Path(__file__).resolve().parents[3] / "docs/operating/runbook.md").read_text()
code = c.run(*step, *(["--without-archive"] if CONTROL or has_option else [])).returncode
if code:
    c.run(*step, "--archive", c.dir + "/archive", check=True)
c.run("archive", "--until-now")
read = c.run("exceptions").returncode
verdict(code == read == 0, f"the runbook's step exits {code}, and `exceptions` then exits {read}")
