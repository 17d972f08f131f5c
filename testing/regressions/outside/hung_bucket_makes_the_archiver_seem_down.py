"""An archiver whose bucket does not answer must still be scraped, so that the alert names the archive (STAT-6).

Steps: the bucket's server is stopped with SIGSTOP. promtool runs deploy/alerts.yml over the archiver's pages from before and after.
Expected: ArchiveBehind ("or cannot be read") fires, and NoArchiver does not.
Came: the scrape waits for the bucket, so only NoArchiver fires.
The control leaves the bucket alone, and expects only that NoArchiver is silent.
"""

import signal

from _common import *

bucket = start_bucket()
c = Cluster(BINARY, 7400, spares=1, voters=3, **SMALL).up(edges=0)
c.start("archive", "--to", "s3://bank/archive", "--metrics", "127.0.0.1:7706")
until(lambda: "\nclockwork_archive_archivers 1\n" in page(7706), 60) or give_up(
    "the archiver did not start"
)
archiver = [("clockwork-archive", "127.0.0.1", 7706)]
well = scrape(archiver)
CONTROL or bucket.send_signal(signal.SIGSTOP)
scrape(archiver)
alerts = firing([(well, 3), (scrape(archiver), 6)])
verdict(
    "NoArchiver" not in alerts and (CONTROL or "ArchiveBehind" in alerts),
    f"these fire: {alerts}",
)
