"""A gap that has lasted over an hour gets neither ClockworkBackupGap nor a note in `status`, as both go by when it began.

Steps: the servers' clocks begin two hours behind. The follower is killed, the nodes lap their log, and the two hours pass, as the clocks are set right
and `recover accept-time` is run. The follower is started again, and copies a new base.
Expected: ClockworkBackupGap fires, and `status` names the gap.
Came: neither does, and ClockworkBackupBehind has ended, so everything looks well.
--control: the clocks begin ten minutes behind. Needs libfaketime and promtool.
"""

import json
import os
import re
import subprocess
import time
from pathlib import Path
from urllib.request import urlopen

from _following import Clocks, await_slot, bases, claimed, follow
from _operating import CONTROL, Ledger, need, verdict
from lib import give_up, new_id

AWAY, NOW = 600 if CONTROL else 7_200, 86_400
c = Ledger(checkpoint_every="1MiB")
clocks, saved = Clocks(c, c.nodes + c.spares + c.voters), c.dir + "/saved"
clocks.set(-AWAY)
c.up(0)
follow(c, saved)
await_slot(c, saved, c.ask(16, new_id(int((time.time() - AWAY) * 1000)), 1, 10**9, bytes(4008))[1][0])
c.kill("follower")
clocks.set(0)
need("ledger time did not follow", lambda: c.ask(3, 0, 1) and c.cli("recover", "accept-time", "--clocks-are-right").returncode == 0)
for _ in range(250):
    slot = c.settle([(17, new_id(), 1, 0, os.urandom(4000)) for _ in range(25)])[-1][1][0]
follow(c, saved, "--metrics", "127.0.0.1:7407")
need("the follower took no new base", lambda: len(bases(saved)) > 1)
after = c.ask(3, 0, 1)[1][0]
if len(await_slot(c, saved, after)["kept"]) != 2:
    give_up("the backup has no gap")
need("status does not have the new moments", lambda: claimed(c) >= after)
note = [line for line in c.cli("status").stdout.splitlines() if "backup" in line and "gap" in line]

# promtool's clock begins in 1970, so each timestamp is moved there.
series = []
for name, value in re.findall(r"^(clockwork_backup\w+) (\S+)$", urlopen("http://127.0.0.1:7407/metrics").read().decode(), re.MULTILINE):
    value = float(value) - (time.time() - NOW if "timestamp" in name and float(value) else 0)
    series.append({"series": name + '{job="clockwork-backup",instance="b"}', "values": f"{value:.0f}+0x1440"})
fired = {"expr": 'count(ALERTS{alertname="ClockworkBackupGap"})', "eval_time": f"{NOW}s", "exp_samples": [{"labels": "{}", "value": 1}]}
test = {"rule_files": [os.path.abspath("deploy/alerts.yml")], "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [fired]}]}
Path(c.dir, "test.yml").write_text(json.dumps(test))
promtool = subprocess.run([os.environ["CLOCKWORK_PROMTOOL"], "test", "rules", c.dir + "/test.yml"], capture_output=True, text=True, check=False)
if promtool.returncode and "got: nil" not in promtool.stdout + promtool.stderr:
    give_up(promtool.stdout + promtool.stderr)
verdict(promtool.returncode == 0 and note, f"a gap of {AWAY} s has just ended; the alert fires: {promtool.returncode == 0}; status says {note}")
