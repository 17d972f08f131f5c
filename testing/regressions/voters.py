"""What the scripts about voters share: a small cluster, payments that are retried, and disks that go back."""

import os
import shutil
import signal
import sys
import time

from lib import OUT, Cluster, Wire, faketime_libraries, give_up, new_id

SMALL = dict(log_bytes="16MiB", witness_bytes="128MiB", id_memory="16MiB", account_memory="16MiB", feed_bytes="32MiB",
             frame_bytes="128KiB", reserve_disk="false", touch_id_memory="false")
DAY = 86_400

sys.excepthook = lambda kind, error, trace: give_up(repr(error))


def verdict(is_broken, text):
    print(text)
    sys.exit(1 if is_broken else 0)


def until(test, seconds):
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            return False
        time.sleep(0.1)
    return True


class WithVoters(Cluster):
    def __init__(self, port, voters=3, **options):
        super().__init__(sys.argv[1], port, voters=voters, **SMALL | options)

    def ask(self, node, *request, seconds=5):
        """Repeats one request until it is decided. Returns (outcome, position, balance), or None."""
        end = time.time() + seconds
        while time.time() < end:
            try:
                outcome, position, balance, _ = Wire(self, node, "issuer", timeout=1).one(*request)
                if outcome < 64:
                    return OUT[outcome], position, balance
            except (OSError, EOFError):
                pass
            time.sleep(0.05)
        return None

    def open(self, account, balance):
        if not self.ask("r0s0", 16, new_id(), account, balance, bytes(8)):
            give_up("an account could not be opened")

    def hold_for_a_week(self, account, amount):
        answer = self.ask("r0s0", 6, new_id(), account, amount, (7 * DAY * 1000).to_bytes(4, "little"))
        if not answer or answer[0] != "ok":
            give_up("the hold was not placed")

    def pay(self, node, account, amount, request_id=None, seconds=5):
        return self.ask(node, 1, request_id or new_id(), account, amount, seconds=seconds)

    def read(self, node, account, seconds=5):
        return self.ask(node, 3, 0, account, seconds=seconds)

    def voters_serve(self, seconds):
        return until(lambda: all(voter["state"] == "serving" for voter in self.status()["voters"]), seconds)

    def keep_folder(self, name):
        self.sig(name, signal.SIGSTOP)
        shutil.copytree(f"{self.dir}/{name}", f"{self.dir}/{name}.old")
        self.sig(name, signal.SIGCONT)

    def restart_empty(self, name):
        self.kill(name)
        shutil.rmtree(f"{self.dir}/{name}")
        self.start(name)

    def restart_with_old_folder(self, name):
        self.kill(name)
        shutil.rmtree(f"{self.dir}/{name}")
        os.rename(f"{self.dir}/{name}.old", f"{self.dir}/{name}")
        self.start(name)

    def give_false_clock(self, names):
        """From their next start, these processes' wall clocks follow `set_clock`."""
        self.set_clock(0)
        for name in names:
            self.env[name] = dict(LD_PRELOAD=faketime_libraries()[0], FAKETIME_TIMESTAMP_FILE=f"{self.dir}/offset",
                                  FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1")

    def set_clock(self, seconds):
        with open(f"{self.dir}/offset.new", "w") as file:
            file.write(f"+{seconds}\n")
        os.rename(f"{self.dir}/offset.new", f"{self.dir}/offset")
