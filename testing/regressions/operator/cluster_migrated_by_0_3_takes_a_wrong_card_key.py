"""As `migrated_cluster_takes_a_wrong_card_key.py`, but release 0.3 migrates the cluster, and leaves no mark (CARD-2, CARD-5).

The control first proves the right key.
"""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("migrated_cluster_takes_a_wrong_card_key.py")), {"MIGRATOR": "0.3"})
