"""A finalizing that succeeds without a warning leaves 0.3's dismissals unbound, if release 0.5 has lifted the fence without proof (MIG-9).

Steps: release 0.3 dismisses an advice of 700, with an archive that the cluster file does not name. Release 0.5 migrates and finalizes
the cluster, which lifts the fence. This release takes over, and is finalized without `--archive`. The network repeats the advice.
Expected: the ledger counts a choice by key that nobody has named, so finalizing asks for `--archive`, or the advice moves no money.
--control: this release's finalizing is given `--archive`. It takes the fixture of `finalizing_drops_dismissals_of_an_archive_given_by_option.py`.
"""

from small_ledger import CONTROL, verdict, words
from stored import migrate, previous_program, stored
from upgrading._stored_books import StoredBooks

FIXTURE = "finalizing_drops_dismissals_of_an_archive_given_by_option"
c, purchase = stored("0.3", None, StoredBooks, name=FIXTURE, at_its_time=True, keys="")
archive = ["--archive", c.dir + "/archive"]
program, c.bin = c.bin, previous_program()
migrate(c).serve(*archive).cli("upgrade", "--finalize", check=True)
c.stop()
c.bin = program
c.serve(*archive)
# Finalizing waits while ledger time lags. This fails if it does not.
c.cli("recover", "accept-time", "--clocks-are-right")
run = c.cli("upgrade", "--finalize", *(archive if CONTROL else []))
if run.returncode and "--archive" in run.stderr:
    run = c.cli("upgrade", "--finalize", *archive)
run.check_returncode()
outcome = c.event(1, purchase, "advice", "P01", 700)
verdict(c.paid(1) == 0, f"finalizing said `{words(run)}`; the dismissed advice is `{outcome}`, and the account has paid {c.paid(1)}")
