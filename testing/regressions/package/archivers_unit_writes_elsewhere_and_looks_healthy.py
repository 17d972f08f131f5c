"""With the default `OPTIONS` of its unit, an archiver writes beside the cluster's archive, and its metrics keep both alerts about the archive silent (STAT-6, PKG-4).

Steps: the cluster file names an `archive`, as `init --archive` writes it. An archiver is started with the `OPTIONS` of deploy/clockwork-archive.service,
whose `--to` overrides that. Only /var/lib/clockwork is moved into the script's folder. A payment is made, and looked up 15 s later.
Expected: the lookup works, or else no archiver reports a fresh `clockwork_archive_complete_timestamp_seconds`, by which ClockworkNoArchiver and ClockworkArchiveBehind go.
--control: `--to` is corrected, as step 6 of the deployment guide asks.
"""

import re
import time
import urllib.request
from pathlib import Path

from _card_issuer import Issuer
from lib import key
from small_ledger import CONTROL, say, verdict

c = Issuer().serve(archiver=False)
c.open_in_euros(1)
options = re.search(r'^Environment="OPTIONS=(.*)"', Path("deploy/clockwork-archive.service").read_text(), re.MULTILINE)[1]
options = options.replace("/var/lib/clockwork", c.dir + ("" if CONTROL else "/var-lib")).replace("0.0.0.0", "127.0.0.1")
c.start("archive", *options.split())
payment = key()
c.ok("POST", "1/authorizations", {"amount": "450"}, payment)
time.sleep(15)
found = c.cli("lookup", "--account", 1, "--id", payment).returncode == 0
try:
    metrics = urllib.request.urlopen("http://127.0.0.1:7406/metrics", timeout=5).read().decode()
except OSError:
    metrics = ""
complete = re.search(r"^clockwork_archive_complete_timestamp_seconds (\S+)", metrics, re.MULTILINE)
age = time.time() - float(complete[1]) if complete else float("inf")
say(*[line.replace(c.dir, ".") for line in c.log("archive").splitlines() if "WARN" in line])
verdict(
    found or (age > 10 and not CONTROL),
    f"the payment is {'' if found else 'not '}in the cluster's archive, and the metric says that the archive is {age:.1f} s behind",
)
