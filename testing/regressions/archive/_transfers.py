"""A small cluster with an archive, and short ways to send transfers and to reconcile. Not a test."""

import json
import struct
import time

from lib import new_id
from small_ledger import CALM, Ledger

PENDING = 128


def transfer(payer, payee, amount):
    """A request for `Wire` or `ask`."""
    return 33, new_id(), payer, amount, struct.pack("<Q", payee)


def next_second():
    """A time that is after all that has happened, and before all that follows."""
    time.sleep(1.2)
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(0.2)
    return now


class Bank(Ledger):
    def __init__(self, **sets):
        super().__init__(**{"archive": True} | CALM | sets)

    def open_on_each_shard(self):
        """One account of each, with 10,000."""
        by_shard = {self.open(account, 10_000)[1][1] >> 32: account for account in range(1, 25)}
        return [by_shard[shard] for shard in range(self.P)]

    def metric(self, node, name):
        return sum(float(line.split()[-1]) for line in self.get(node, "/metrics")[1].splitlines() if line.startswith("clockwork_" + name))

    def reconcile(self, *options):
        run = self.cli("reconcile", "--json", *options)
        return run.returncode, json.loads(run.stdout) if run.stdout.strip() else run.stderr

    def back_up_and_archive(self):
        self.cli("backup", "--to", self.dir + "/saved", check=True)
        self.cli("archive", "--until-now", check=True)
        return self.dir + "/saved"
