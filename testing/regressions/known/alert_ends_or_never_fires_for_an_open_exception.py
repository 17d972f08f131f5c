"""ClockworkExceptionsWaiting never fires for an exception that an archiver records before its first scrape, and ends while one waits (CLEAR-7, STAT-6).

Steps: Prometheus scrapes an archiver every 5 s, with the project's rules. The archiver is killed. Meanwhile an advice of 700 over ISO 8583 becomes an
exception, which nobody resolves. The archiver is started again, a moment after a scrape.
With --hour the archiver is not killed, and the rules' hour is cut to 20 s.

Expected: the alert fires, and goes on firing while `clockwork exceptions` lists the exception.
Came: it never fires, as the counter is first seen at 1 and stays there. With --hour it fires and then ends.
--control: the archiver is not killed. Needs `prometheus`, and the rules in ALERTS (default: deploy/alerts.yml).
"""

import json
import os
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from _common import *
from lib import Iso, f7, give_up, key, log_to

rules, hour = os.environ.get("CLOCKWORK_ALERTS", "deploy/alerts.yml"), "--hour" in sys.argv and not CONTROL
if not shutil.which("prometheus") or not os.path.exists(rules):
    give_up("it needs prometheus and the rules")
c = Ledger(archive=True, **CALM)
c.cli("card", "new-key", c.dir + "/card.key", check=True)
c.prepend('card_key = "card.key"\n')
c.up(1)


def start():
    c.start("archive", "--metrics", "127.0.0.1:7099")


def advise():
    fields = {2: "4111111111111111", 3: "000000", 4: f"{700:012d}", 7: f7(), 11: "000001", 32: "4711", 41: "TILL 1  ", 49: "978", 62: key() + "P01"}
    say("an advice for an unknown card got", Iso(c).ask("0220", fields)[39])


def query(text):
    try:
        return json.load(urllib.request.urlopen("http://127.0.0.1:7098/api/v1/query?query=" + urllib.parse.quote(text), timeout=5))["data"]["result"]
    except OSError:
        return []


def fires():
    return bool(query('ALERTS{alertname="ClockworkExceptionsWaiting",alertstate="firing"}'))


start()
need("no archiver", lambda: c.cli("exceptions").returncode == 0)
advise()
c.cli("resolve", need("no exception", c.exceptions)[0]["key"], "--dismiss", check=True)  # One from long ago, which has been dealt with.
Path(c.dir + "/alerts.yml").write_text(Path(rules).read_text().replace("[1h]", "[20s]" if hour else "[1h]"))
Path(c.dir + "/prometheus.yml").write_text(
    json.dumps(
        {
            "global": {"scrape_interval": "5s", "evaluation_interval": "1s"},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "a", "static_configs": [{"targets": ["127.0.0.1:7099"]}]}],
        }
    )
)
options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:7098"]  # Debian's build has other defaults.
c.procs["prometheus"] = subprocess.Popen(["prometheus", *options], cwd=c.dir, stderr=log_to(c.dir + "/prometheus.log"))
need("nothing was scraped", lambda: query("count_over_time(up[1m]) > 1"), 60)
if restart := not (CONTROL or hour):
    c.kill("archive")
advise()
if restart:
    start()
need("no exception", c.exceptions)
soon = until(fires, 25, 0.5)
time.sleep(30 * hour)
later = fires()
say("the counter was scraped as", [[value for _, value in it["values"]] for it in query("clockwork_archive_exceptions_total[5m]")])
verdict(soon and later, f"{len(c.exceptions())} exception of 700 is open; its alert has fired: {soon}; it fires now: {later}")
