"""As `cluster_migrated_by_0_3_takes_a_wrong_card_key.py`, but release 0.4 has taken the cluster over, and the upgrade from that is not
finalized. So no shard says whether it was migrated (CARD-2, CARD-5).
"""

import os
import runpy
from pathlib import Path

from lib import give_up

finalizer = os.environ.get("CLOCKWORK_0_4") or give_up("it needs CLOCKWORK_0_4")
runpy.run_path(str(Path(__file__).with_name("migrated_cluster_takes_a_wrong_card_key.py")), {"MIGRATOR": "0.3", "FINALIZER": finalizer})
