"""A cluster that `init` has sized for its accounts and holds fills up when each account gets one card, and then declines card payments (PKG-4, LIM-3).

Steps: `init --accounts 1500000 --holds 10000` gives `account_memory`, as the deployment guide says. It has no option for cards, and the guide's table
has no row for them. The accounts are imported, and then one card for each. 3,000 linked cards then each ask for a hold, as an 0100 does.
Expected: all cards are linked, and all holds are placed. If `init` gets an option `--cards`, this script gives it.
--control: `init` is told of twice as many accounts.
"""

import collections
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from _card_issuer import Issuer, with_check_digit
from lib import Iso, key
from small_ledger import CONTROL, say, verdict

ACCOUNTS, HOLDS = 1_500_000, 10_000
with tempfile.TemporaryDirectory() as folder:
    knows_cards = "--cards" in subprocess.run([sys.argv[1], "init", "--help"], capture_output=True, text=True, check=True).stdout
    sizing = (
        f"--accounts {ACCOUNTS * (2 if CONTROL else 1)} --holds {HOLDS} --rate 2000 --cores 4 --memory 16GiB --disk 64GiB"
        + knows_cards * f" --cards {ACCOUNTS}"
    )
    layout = f"--hosts 127.0.0.11,127.0.0.12 --spares 127.0.0.13 --archive archive --no-configuration --cluster {folder}/cluster.toml"
    subprocess.run([sys.argv[1], "init", *sizing.split(), *layout.split()], capture_output=True, check=True)
    memory = re.search(r'^account_memory = "(.*)"', Path(folder, "cluster.toml").read_text(), re.MULTILINE)[1].replace(" ", "")
say("init gives account_memory =", memory)

c = Issuer(account_memory=memory, id_memory="1GiB", log_bytes="128MiB", witness_bytes="192MiB", feed_bytes="256MiB", frame_bytes="512KiB").serve()
numbers = [with_check_digit(f"400000{n:09}") for n in range(ACCOUNTS)]
c.must("import", c.save("accounts.csv", ["number", "balance", "limit", "currency"], *[[n + 1, 100_000, 0, 978] for n in range(ACCOUNTS)]))
say("the accounts are imported")
linked = c.run("card", "import", c.save("cards.csv", ["card", "account"], *[[it, n + 1] for n, it in enumerate(numbers)]), "--rate", 600_000, timeout=300)
line = Iso(c)
answers = [line.ask("0100", {2: it, 3: "000000", 4: "000000000450", 11: "000001", 49: "978", 62: key() + "A01"}) for it in numbers[:3000]]
outcomes = collections.Counter(it.get(44, "approved") for it in answers)
status = c.cli("status")
say("status ends with:", status.stdout.splitlines()[-1])
verdict(
    linked.returncode == 0 and not outcomes["ledger_full"],
    f"card import exited with {linked.returncode}; 3,000 authorizations ended as {dict(outcomes)}; status exits with {status.returncode}",
)
