"""Restores a cluster with its archive and its clocks, by the steps of the manual. Not a test."""

from pathlib import Path

from _operating import need
from _with_archive import WithArchive


def restore(old, backup):
    """The new cluster's ledger time is still that of the backup."""
    old.kill_all()
    new = WithArchive(init=False)
    Path(new.file).write_text(Path(new.file).read_text().replace(new.archive, old.archive))
    new.archive = old.archive
    new.step_to(old.offset)
    new.cli("restore", "--from", backup, "--name", ",".join(new.nodes), check=True)
    for name in new.voters:
        new.start(name)
    need("the configuration was not created", lambda: new.cli("restore", "--from", backup, "--configuration").returncode == 0)
    for name in new.nodes:
        new.start(name)
    need("the restored cluster did not start", new.wait)
    new.cli("archive", "--after-restore", "--until-now", check=True)
    return new


def move_to(c, offset, gap=None):
    """Sets the clocks, and has ledger time follow them across the `gap` that this leaves."""
    gap = offset - c.offset if gap is None else gap
    c.step_to(offset)
    c.await_gap(gap)

    def has_followed():
        c.cli("recover", "accept-time", "--clocks-are-right")
        record = c.newest_record()
        return record.get("wall_micros", record["time_micros"]) == record["time_micros"]

    need("ledger time did not follow the clocks", has_followed, 60)
