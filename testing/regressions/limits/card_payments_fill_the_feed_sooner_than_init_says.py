"""ISO 8583 payments are refused long before the time for which `init` says that the archive may be away (FEED-8, PKG-4; deploy.md, step 2).

Steps: `init --rate 20000` says how long a feed of 24 MiB lasts without an archiver. The archiver is killed, and 0200s with the usual fields are sent
at 10,000 a second. That is half of the rate, in case the read of the card counts as a request. `init` plans 25 bytes for each, and they take about 130.
Expected: all are approved for nine tenths of the time that `init` has named, or for 60 s if that is less.
--control: the payments are plain authorizations, without a card or a merchant.
"""

import random
import re
import struct
import subprocess
import sys
import tempfile
import time

from _card_issuer import Issuer, with_check_digit
from lib import FIX, VAR, Iso, PatientWire, give_up, key, new_id
from small_ledger import CONTROL, say, verdict

RATE, BATCH, FEED = 10_000, 500, "24MiB"
with tempfile.TemporaryDirectory() as folder:
    sizing = f"--accounts 20000 --rate {2 * RATE} --cores 4 --memory 16GiB --disk 64GiB --set feed_bytes={FEED}"
    layout = f"--hosts 127.0.0.11,127.0.0.12 --spares 127.0.0.13 --archive archive --no-configuration --cluster {folder}/cluster.toml"
    said = subprocess.run([sys.argv[1], "init", *sizing.split(), *layout.split()], capture_output=True, text=True, check=True).stdout
sentence = re.search(r"archive may be away for .*?(\d+) ?s\)? at the peak", said) or give_up("init named no time: " + said)
say("init says: the", sentence[0])
promised = int(sentence[1])

c = Issuer(account_memory="64MiB", id_memory="256MiB", feed_bytes=FEED, log_bytes="128MiB", witness_bytes="192MiB", frame_bytes="512KiB").serve()
numbers = [with_check_digit(f"400000{n:09}") for n in range(20_000)]
c.must("import", c.save("accounts.csv", ["number", "balance", "limit", "currency"], *[[n + 1, 10**9, 0, 978] for n in range(len(numbers))]))
c.must("card", "import", c.save("cards.csv", ["card", "account"], *[[it, n + 1] for n, it in enumerate(numbers)]))
c.must("archive", "--until-now")
time.sleep(3)
c.kill("archive")
line, wire = Iso(c), PatientWire(c, "r0s0")


def purchase():
    merchant = random.randrange(5000)
    fields = {2: random.choice(numbers), 3: "000000", 4: f"{random.randrange(100, 9999):012}", 11: "000001", 18: "5812", 37: f"{random.randrange(10**12):012}"}
    fields |= {42: f"{merchant:015}", 43: f"SHOP {merchant}".ljust(25) + "BERLIN       DE", 49: "978", 62: key() + "P01"}
    text = "".join(value if n in FIX or n == 43 else f"{len(value):0{VAR[n]}}{value}" for n, value in fields.items())
    body = f"0200{sum(1 << 64 - n for n in fields):016X}{text}".encode()
    return struct.pack(">H", len(body)) + body


def refused_of_a_batch():
    if CONTROL:
        answers = wire.many([(1, new_id(), random.randint(1, len(numbers)), random.randrange(100, 9999)) for _ in range(BATCH)])
        return sum(it[0] == 65 for it in answers)
    line.s.sendall(b"".join(purchase() for _ in range(BATCH)))
    return sum(b"overloaded" in line.f.read(struct.unpack(">H", line.f.read(2))[0]) for _ in range(BATCH))


def is_feed_full():
    return float(re.search(r"^clockwork_feed_unarchived_ratio (\S+)", c.get("r0s0", "/metrics")[1], re.MULTILINE)[1]) >= 0.99


began, sent = time.time(), 0
while sent < RATE * min(60, 0.9 * promised):
    if refused_of_a_batch() and is_feed_full():
        verdict(
            False,
            f"init promised {promised} s at {2 * RATE} requests a second; payments were refused after {sent}, which is {sent / RATE:.0f} s at half of that rate",
        )
    sent += BATCH
    time.sleep(max(0, began + sent / RATE - time.time()))
verdict(True, f"init promised {promised} s, and the feed took {sent} payments in {time.time() - began:.0f} s")
