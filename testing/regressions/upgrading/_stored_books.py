"""A cluster for clearing that an earlier release has left on its disks."""

import sys
from pathlib import Path

from books import Books
from lib import Cluster, give_up, until


class StoredBooks(Books):
    """It is not started, and `keys` are further lines at the top of its cluster file."""

    def __init__(s, keys='archive = "archive"\n', **sets):
        Cluster.__init__(s, sys.argv[1], 21000, **{"crash_after": 1000} | sets)
        s.cli("card", "new-key", s.dir + "/card.key", check=True)
        s.text, s.files = 'card_key = "card.key"\n' + keys + s.text, 0
        Path(s.file).write_text(s.text)

    def serve(s, *archive):
        """Starts everything. `archive` is the option that names the archive, if the cluster file does not."""
        s.up(0).start("archive", *(["--to", archive[1]] if archive else []))
        until(lambda: s.cli("exceptions", *archive).returncode == 0, 60) or give_up("the archive did not start")
        s.start("edge0", *archive)
        return s

    def stop(s):
        for name in list(s.procs):
            s.kill(name)

    def event(s, account, purchase, kind, step, amount):
        body = {"class": kind, "step": step, "amount": str(amount), "currency": 978}

        def decided():
            outcome = s.call("POST", f"{account}/purchases/{purchase}/events", body).get("outcome")
            return outcome if outcome not in ("unavailable", "unknown") else None

        return until(decided, 30) or give_up("an event had no answer")
