"""ClockworkSiteVital and ClockworkVotersFew stay silent while a voter is cut off but scraped (SITE-4, STAT-6).

Steps: three sites have a voter each. A firewall closes the `address` port of north's.
Expected: both critical alerts, as `status` says "losing site east would leave no quorum of the voters", and the same of west.
Came: only the warning ClockworkVoterNotNamed.
Cause: both rules of deploy/alerts.yml count each voter that exports a metric, whatever its `voter_chains_named`. Release 0.3 has it too.
Control: the voter is killed.
"""

import subprocess

from _common import CONTROL, Deployed, Prometheus, until, verdict

c = Deployed(
    "--site",
    "east=127.0.0.10",
    "--site",
    "west=127.0.0.11",
    "--site",
    "north=127.0.0.12",
    crash_after=400,
    reserve_disk="false",
).begin()
p = Prometheus(c)
if CONTROL:
    c.kill("arbiter2")
else:
    rule = "ip daddr {} tcp dport {} drop".format(*c.address("arbiter2", "address"))
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip x {{\nchain i {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )
is_raised = until(
    lambda: {"ClockworkSiteVital", "ClockworkVotersFew"} <= p.alerts(), 40
)
verdict(
    is_raised,
    f"`status` names a vital site: {'losing site' in c.cli('status').stdout}; pending alerts: {sorted(p.alerts())}",
)
