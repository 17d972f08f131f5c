"""Small clusters with a card key, an edge and an archiver."""

import struct
from pathlib import Path

from lib import PatientWire, give_up
from small_ledger import CALM, Ledger, need, words

READ_CARD = 45
# The ID under which the ledger keeps a card key's first fingerprint.
FINGERPRINT = 0x63617264_206B6579_C10CC4AD_4E9F1A00


def with_check_digit(digits):
    doubled = [int(it) << (1 - place % 2) for place, it in enumerate(reversed(digits))]
    return digits + str(-sum(it // 10 + it % 10 for it in doubled) % 10)


def shard_of(answer):
    """For an answer over HTTP."""
    return int(answer["place"]) >> 32


class WithCards(Ledger):
    """`books` starts it."""

    def __init__(self, **sets):
        super().__init__(archive=True, **CALM | sets)
        if "\ncard_key" not in self.text:
            self.cli("card", "new-key", self.dir + "/card.key", check=True)
            self.prepend('card_key = "card.key"\n')

    def fingerprint_shards(self):
        """A file of one key is compared with the first two places for fingerprints."""
        wire = PatientWire(self, "r0s0", "issuer")
        return {wire.one(READ_CARD, 0, (FINGERPRINT + n) % 2**64, 0, struct.pack("<Q", FINGERPRINT >> 64))[1][1] >> 32 for n in (0, 1)}


class Issuer(WithCards):
    """It allows no faults, as in production, and `serve` starts it."""

    def __init__(self, **sets):
        super().__init__(init=False, allow_faults="false", **sets)

    def serve(self, archiver=True):
        for name in self.voters:
            self.start(name)
        need("the cluster did not begin", lambda: self.cli("init", "--configuration").returncode == 0)
        for name in self.nodes + self.spares:
            self.start(name)
        self.whole()
        self.start("edge0")
        if archiver:
            self.start("archive")
            need("the archive did not start", lambda: self.cli("exceptions").returncode == 0)
        return self

    def save(self, name, *rows):
        path = f"{self.dir}/{name}"
        Path(path).write_text("".join(",".join(map(str, row)) + "\r\n" for row in rows))
        return path

    def must(self, *command):
        run = self.cli(*command)
        return run if run.returncode == 0 else give_up(f"{command[0]}: {words(run)}")
