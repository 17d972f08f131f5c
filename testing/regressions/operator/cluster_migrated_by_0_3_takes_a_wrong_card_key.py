"""As `migrated_cluster_takes_a_wrong_card_key.py`, but release 0.3 migrates the cluster, and leaves no mark (CARD-2, CARD-5).

The control takes the changelog's upgrade step. Needs CLOCKWORK_C86CC828 and CLOCKWORK_0_3.
"""

import os
import runpy
from pathlib import Path

from lib import give_up

migrator = os.environ.get("CLOCKWORK_0_3") or give_up("it needs CLOCKWORK_0_3")
runpy.run_path(str(Path(__file__).with_name("migrated_cluster_takes_a_wrong_card_key.py")), {"MIGRATOR": migrator})
