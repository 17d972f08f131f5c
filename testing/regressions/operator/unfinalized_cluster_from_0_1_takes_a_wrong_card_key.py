"""As `cluster_migrated_by_0_3_takes_a_wrong_card_key.py`, but release 0.5 has taken the cluster over, and the upgrade from that is not
finalized (CARD-2, CARD-5).
"""

import runpy
from pathlib import Path

from stored import previous_program

finalizer = previous_program()
runpy.run_path(str(Path(__file__).with_name("migrated_cluster_takes_a_wrong_card_key.py")), {"MIGRATOR": "0.3", "FINALIZER": finalizer})
