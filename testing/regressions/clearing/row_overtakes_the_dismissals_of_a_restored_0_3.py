"""A row that release 0.3 has dismissed is posted by a restored cluster, if it comes before `archive --after-restore` has run (CLEAR-9).

Expected: `resolved`.
Came: `ok`, and 700 are debited.
--control: the archiver runs first. Needs CLOCKWORK_0_3.
"""

import runpy
import sys

sys.argv.append("--early")
runpy.run_module("restore_from_0_3_leaves_dismissals_unbound")
