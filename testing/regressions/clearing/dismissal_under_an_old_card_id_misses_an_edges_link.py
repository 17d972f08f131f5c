"""An HTTP edge lists a row again that was dismissed under its card's old ID, after an edge had linked the card under a new key (CLEAR-9).

Expected: `resolved`.
Came: `id_conflict`, which a person can post.
Cause: only the card's number leads from one ID to the other, and `resolve` has none.
--control: the key stays.
"""

import runpy
import sys

sys.argv.append("--late")
runpy.run_module("edge_lists_a_dismissed_row_again_after_a_change_of_key")
