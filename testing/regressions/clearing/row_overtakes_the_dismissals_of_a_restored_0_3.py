"""A row that release 0.3 has dismissed is posted by a restored cluster, if it comes before `archive --after-restore` has run (CLEAR-9).

Expected: `archive_behind`, and `resolved` once that has run.
Came: `ok`, and 700 are debited.
"""

import runpy
import sys

sys.argv.append("--early")
runpy.run_module("restore_from_0_3_leaves_dismissals_unbound")
