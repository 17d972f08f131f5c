"""An archiver that writes to a bucket must survive being scraped (STAT-6, ARCH-3).

Steps: start `archive --to s3://bank/ledger --metrics ...`, as deploy.md and the systemd unit do, and GET /metrics once, as deploy/prometheus.yml does every 5 s.
Expected: a page with `clockwork_archive_complete_timestamp_seconds`, and the archiver runs on.
Came: it panics, "Cannot start a runtime from within a runtime".
The control writes to a folder.
"""

import time

from _common import *

start_bucket()
c = Cluster(BINARY, 7400, **SMALL).up()
c.call("PUT", "1", {"balance": "5000"})
c.env["archive"] = {"RUST_BACKTRACE": "0"}
c.start("archive", "--to", c.dir + "/archive" if CONTROL else "s3://bank/ledger", "--metrics", "127.0.0.1:7706")
until(lambda: "Serving metrics" in c.log("archive"), 30) or give_up(c.log("archive"))
time.sleep(4)
if c.procs["archive"].poll() is not None:
    give_up(c.log("archive"))
try:
    text = page(7706)
except OSError as error:
    text = repr(error)
time.sleep(1)
code, has_page = c.procs["archive"].poll(), "clockwork_archive_complete_timestamp_seconds" in text
print(c.log("archive")[-700:])
verdict(
    has_page and code is None, f"the scrape got {'its page' if has_page else text}; the archiver {'runs' if code is None else f'ended with {code}'}"
)
