"""If a shard fails over during a backup, restoring it gives a whole archive a gap for good, and no earlier payment can be retried or reversed (ARCH-5, ARCH-6).

Steps: two shards have an archiver. A payment is approved. One replica of shard 0 is killed while a backup runs, which exits with 0.
The archive gets everything, the backup is restored, and `archive --after-restore` runs. The payment is retried and reversed at an edge.
Expected: the first answer, and the money back.
Came: "the archive lacks changes that the backup has", and `too_old` for both.
Cause: `was_between_epochs` in `may_part_before` (crates/archive/src/writer/restore.rs) assumes that every shard served in the backup's slot.
That slot is the latest shard's, and may lie between two epochs of another. Release 0.3 has the same code.
The router is cut off from shard 1 for a second, only to make that timing sure. A random run met it by itself.
--control: the replica is killed just after the backup.
"""

import signal
import subprocess
import time

from _operating import CONTROL, Ledger, need, verdict, words
from lib import give_up, key, log_to

c = Ledger(shards=2, routers=1, crash_after=2000, hung_after=5000, retry_window_millis=1000, enforce_retry_window="true", archiver="settlement", archive="archive").up().whole()
c.start("archive")


def spawn(name, *words):
    c.procs[name] = subprocess.Popen([c.bin, *words], stdout=log_to(f"{c.dir}/{name}.log"), stderr=subprocess.STDOUT)
    return c.procs[name]


def final(*call):
    def once():
        try:
            answer = c.call(*call)
        except OSError:
            return None
        return (answer.get("class") == "decided" or answer.get("outcome") == "too_old") and answer

    return need(f"no answer to {call}", once)


final("PUT", "7", {"balance": "1000", "currency": 978}, key())
payment = key()
first = final("POST", "7/authorizations", {"amount": "300"}, payment)
c.cli("fault", "partition", "router0", "s1", check=True)
backup = spawn("backup", "backup", "--cluster", c.file, "--to", c.dir + "/backup")
time.sleep(1)
if not CONTROL:
    c.kill("r1s0")
time.sleep(0.05)
c.cli("fault", "clear", "router0,s1", check=True)
if backup.wait(60) or first["outcome"] != "ok":
    give_up("the backup failed: " + c.log("backup"))
c.kill("r1s0")
c.start("r1s0")
c.whole().cli("archive", "--until-now", check=True)
c.kill_all()

new, archive = c.dir + "/restored", c.dir + "/archive"
names_archive = ["--archive", archive] * ("--archive" in c.cli("restore", "--help").stdout)
sizes = ["log_bytes=16MiB", "id_memory=32MiB", "account_memory=32MiB", "enforce_retry_window=true", "archive=" + archive]
subprocess.run([c.bin, "restore", "--from", c.dir + "/backup", "--dir", new, *names_archive, *(f"--set={it}" for it in sizes)], check=True, capture_output=True)
dev = spawn("dev", "dev", "--dir", new, "--no-archive")
try:
    c.file = new + "/cluster.toml"
    said = words(c.whole().cli("archive", "--after-restore", "--until-now", check=True))
    c.start("archive")
    spawn("edge0", "edge", "--cluster", c.file, "--identity", new + "/certificates/holders/issuer.pem", "--http", f"127.0.0.1:{c.http()}")
    retry = final("POST", "7/authorizations", {"amount": "300"}, payment)["outcome"]
    reversal = final("POST", "7/reversals", {"id": payment})["outcome"]
    balance = final("GET", "7")["balance"]
finally:
    dev.send_signal(signal.SIGINT)
    dev.wait(30)
verdict((retry, reversal) == ("ok", "ok"), f"a gap was declared: {'lacks changes' in said}; retry: {retry}; reversal: {reversal}; balance: {balance} of 1000")
